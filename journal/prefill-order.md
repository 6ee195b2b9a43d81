# The order of prompts

## Problem

A prompt's priority was its arrival time plus 2 ms per pending token. A follow-up therefore passed a prompt of
7,000 tokens only if it arrived within 14 s of it. Behind a burst of 200 such prompts, follow-ups waited a median of
133 s ([ring-promise-check.md](ring-promise-check.md)).

## Options

In virtual time on `roverlake`, 60 prompts of 7,000 to 8,000 tokens arrive at once. A prompt of 30 tokens with an answer
of 50 arrives every 0.25 s until they end. The cells are first-token times in seconds: median, p95, worst.

| Order | Short prompts | Long prompts |
|---|--:|--:|
| Aging of 2 ms per token | 8.31, 28.33, 30.32 | 24.6, 44.6, 46.5 |
| Aging of 50 ms per token | 0.08, 0.10, 0.16 | 25.9, 55.2, 59.7 |
| Aging of 2 ms, and half of the rows for the shortest prompt (chosen) | 0.08, 0.10, 0.11 | 25.9, 55.2, 59.0 |

A larger aging constant only moves the limit: it fails once a backlog outlasts it, as on slower devices, and lets short
prompts stop a long one completely for six minutes. The chosen rule has no time constant. Each row in priority order
earns the credit for one row of the shortest prompt, up to 512, so neither kind gets less than half of the rows.

A prompt overtakes only one that is at least twice as long. Two similar prompts would otherwise share the rows and both
finish late. Nothing overtakes the short repair of an interrupted answer.

The last long prompt finishes 27% later, because the short prompts are now answered during the burst, and steps with
decode rows are smaller.

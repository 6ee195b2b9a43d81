# Tool calls, and the fields of llama-server

## Problem

Open WebUI sends `tools` with its first message, and the Vercel AI SDK sends `item_reference` with its
second. Both got a 400.

## Decisions

| Subject | Choice | Rejected |
|---|---|---|
| Finding a model's format | Render a sample call with its template, and see which format's parser reads it | Model names and template substrings: fine-tunes and `--chat-template-file` defeat both |
| `tool_choice: "auto"` | Unconstrained, unless a function is `strict` | Always constrained: one unsupported keyword in a client's built-in tools would refuse every chat |
| Streaming | Hold text back only until the function's name is known, then stream the arguments verbatim | Parsing whole calls: a long argument would look like a stall |
| Template without tools | Optional tools are omitted. A required call uses SmolLM2's format, with instructions in the first message | Offering optional tools by prompt: SmolLM2's 135M and 1.7B models have the same template, which says nothing of their training for tools. `deploy/smollm2-tools.jinja` opts in |
| Parallel calls for Llama 3, whose template allows one | One turn per call, followed by its result | A 400 for a history that the gateway itself produced |
| `repeat_penalty` | llama.cpp's window of 64 tokens, in the kernel | A synonym of `repetition_penalty`, which penalizes every word of a long document |
| A cancelled completion | `length`, with `stop_reason` | `cancelled`: LiteLLM maps it to `stop`, so a partial answer looks complete |
| A completion's default of 16 tokens | Kept | Unlimited, as in llama-server: programs that follow OpenAI's or our docs would fill the context |

Gateway metadata keeps version 1. Its new fields are optional, and are written only in log records of
version 2, which the previous release refuses.

## Failures

The first version fetched referenced items one at a time. A read of an ended session waits for the log, so
200 references took 5.3 s on a loaded machine. They are now fetched 32 at a time.

## Evidence

With SmolLM2-135M-Instruct, LangChain, LiteLLM and the Vercel AI SDK each extracted a citation as JSON, made
a required call and continued from its result. The first two raised their own context-overflow exceptions.
The tests of the Llama 3, Qwen2.5 and Mistral formats use templates written for them from memory of the
published ones. No published template or model of those families was run: Qwen2.5's download failed, and the
other two were not tried.

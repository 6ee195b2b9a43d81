"""The fields of a request that become its `SamplingParams`."""

import re
import reprlib
import secrets
from typing import Annotated

from msgspec import Meta, field

from splitserve.model.request_fields import RequestBody, create_error
from splitserve.tensor.sampling import MAX_LOGIT_BIASES, SamplingParams

# A smaller temperature or top_p selects the largest logit, and could round to 0 in float32.
_GREEDY_THRESHOLD = 1e-6
_MIN_SEED, _MAX_SEED = -(2**63), 2**64 - 1  # Wider than a msgspec constraint can be.
_TOKEN_ID = re.compile("0|[1-9][0-9]{0,9}")

_Probability = Annotated[float, Meta(ge=0, le=1)]
_Penalty = Annotated[float, Meta(ge=-2, le=2)]
_LogitBias = Annotated[
    dict[str, Annotated[float, Meta(ge=-100, le=100)]],
    Meta(
        max_length=MAX_LOGIT_BIASES,
        description=f"an object that maps up to {MAX_LOGIT_BIASES} ids to numbers from -100 to 100",
    ),
]


class SamplingFields(RequestBody, kw_only=True):
    temperature: Annotated[float, Meta(ge=0, le=2)] = 1.0
    top_p: _Probability = 1.0
    min_p: _Probability = 0.0
    top_k: Annotated[int, Meta(ge=-1, le=2**31 - 1)] = 0
    # A chosen seed is reported to the client; 53 bits are exact in every JSON parser.
    seed: int = field(default_factory=lambda: secrets.randbits(53))
    presence_penalty: _Penalty = 0.0
    frequency_penalty: _Penalty = 0.0
    repetition_penalty: Annotated[float, Meta(ge=0.1, le=10)] = 1.0
    repeat_penalty: Annotated[float, Meta(ge=0.1, le=10)] = 1.0  # These two are llama.cpp's.
    repeat_last_n: Annotated[int, Meta(ge=-1, le=2**31 - 1)] = 64
    logit_bias: _LogitBias = field(default_factory=dict)

    def get_top_logprobs(self) -> int | None:
        """Return the number of alternatives to report, or None for no log probabilities."""
        return None

    def build_sampling(self, vocab_size: int) -> SamplingParams:
        if not _MIN_SEED <= self.seed <= _MAX_SEED:
            raise create_error("seed", f"must be an integer from {_MIN_SEED} to {_MAX_SEED}")
        temperature, top_p, min_p, top_k = self.temperature, self.top_p, self.min_p, self.top_k
        if min(temperature, top_p) < _GREEDY_THRESHOLD:
            temperature, top_p, min_p, top_k = 0.0, 1.0, 0.0, 0
        repetition_penalty, repetition_window = self._select_repetition_penalty()
        return SamplingParams(
            temperature=temperature,
            top_p=top_p,
            top_k=top_k if 0 < top_k < vocab_size else 0,
            seed=self.seed,
            min_p=min_p,
            presence_penalty=self.presence_penalty,
            frequency_penalty=self.frequency_penalty,
            repetition_penalty=repetition_penalty,
            repetition_window=repetition_window,
            logit_bias=self._parse_logit_bias(vocab_size),
            top_logprobs=self.get_top_logprobs(),
        )

    def _select_repetition_penalty(self) -> tuple[float, int]:
        """Return the penalty and its window, which is 0 for the whole sequence."""
        if self.repeat_penalty == 1 or self.repeat_last_n == 0:
            return self.repetition_penalty, 0
        if self.repetition_penalty != 1:
            raise create_error("repeat_penalty", "conflicts with repetition_penalty; set only one")
        return self.repeat_penalty, max(self.repeat_last_n, 0)

    def _parse_logit_bias(self, vocab_size: int) -> tuple[tuple[int, float], ...]:
        for key in self.logit_bias:
            if not _TOKEN_ID.fullmatch(key) or int(key) >= vocab_size:
                problem = f"keys must be token ids from 0 to {vocab_size - 1}"
                raise create_error("logit_bias", f"{problem}, got {reprlib.repr(key)}")
        return tuple(sorted((int(key), bias) for key, bias in self.logit_bias.items() if bias))

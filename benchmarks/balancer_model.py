"""First-token times of the production load balancer, with groups that are modelled as queues.

A group computes `row_rate` rows per second. Answers take theirs first, and prompts share the rest
in the scheduler's order. It is over a hundred times faster than `reconnection_model`.

    python -m benchmarks.balancer_model --workload skewed --group-count 10 --session-count 2000
"""

from array import array
from collections import defaultdict

import numpy as np
import typer

from splitserve.bench.workload import WORKLOADS, TurnPlanner
from splitserve.clock import Clock
from splitserve.protocol.scheduler import GroupStatus
from splitserve.protocol.session import SessionRequest
from splitserve.scheduler.cursors import PREFILL_AGING_S
from splitserve.sessions.admission.affinity import hash_prefixes
from splitserve.sessions.admission.groups import GroupViews
from splitserve.sessions.admission.load_balancer import choose_group
from splitserve.sessions.admission.queue import QueueEntry
from splitserve.settings import Settings
from splitserve.tensor.device import BLOCK_SIZE
from splitserve.tensor.sampling import SamplingParams
from tests.simulation.engine import Engine

BLOCK_COUNT = 7000
TOKEN_TIME_S = 0.067
INTERVAL_S = 0.1


class Conversation:
    """Has the attributes of a `Session` that the balancer reads."""

    tag = position = 0
    request = SessionRequest("", "", b"", SamplingParams(), 1, (), b"")

    def __init__(self, plans):
        self.tokens, self.group = array("i"), None
        self._plans = plans

    def plan_turn(self, now):
        self.plan, self.started_at = next(self._plans), now
        turn = self.plan.request
        self.tokens = self.tokens[: turn.reused_token_count] + array("i", turn.new_token_ids)
        self.hashes = hash_prefixes(self, BLOCK_SIZE)


class QueueModel:
    def __init__(self, group_count, row_rate):
        self.engine = Engine()
        self.delays_s = defaultdict(list)  # By the kind of turn.
        self.computed_count = 0
        self.session_spreads = []
        self._row_rate = row_rate
        modes = ["active"] * group_count
        self._groups = GroupViews(modes, BLOCK_COUNT, Settings.max_running, Clock(0))
        for index in range(group_count):
            self._groups.add_group(index, None)
            self._groups[index].record_recovery({})
        self._queues = defaultdict(list)  # These two are by group.
        self._block_owners = defaultdict(dict)  # By hash: the prompt that computes the block.
        self.engine.call_later(0, self._compute_prompts)

    def start_turn(self, conversation):
        conversation.plan_turn(self.engine.now)
        self._admit_turn(conversation)

    def _admit_turn(self, conversation):
        hashes, turn = conversation.hashes, conversation.plan.request
        group = choose_group(self._groups, QueueEntry(conversation, hashes, 0, False), BLOCK_SIZE)
        if group is None:
            self.engine.call_later(INTERVAL_S, self._admit_turn, conversation)
            return
        group.capacity.assign_session(conversation, 0)
        group.record_prefill(conversation.tag, hashes, BLOCK_SIZE)
        owners = self._block_owners[group]
        shared = [owners[digest] for digest in hashes if digest in owners]
        reused_count = turn.reused_token_count if conversation.group is group else 0
        row_count = len(conversation.tokens) - max(len(shared) * BLOCK_SIZE, reused_count)
        prompt = Prompt(conversation, row_count, set(shared), self.engine.now)
        owners.update({digest: prompt for digest in hashes if digest not in owners})
        conversation.group = group
        self._queues[group].append(prompt)
        self.computed_count += row_count

    def _compute_prompts(self):
        for group in self._groups.values():
            queue = self._queues[group]
            decode_count = group.capacity.session_count - len(queue)
            budget = INTERVAL_S * (self._row_rate - decode_count / TOKEN_TIME_S)
            for prompt in sorted(queue, key=lambda prompt: prompt.priority):
                if budget > 0 and not any(owner.row_count for owner in prompt.owners):
                    row_count = min(budget, prompt.row_count)
                    budget, prompt.row_count = budget - row_count, prompt.row_count - row_count
                    if not prompt.row_count:
                        queue.remove(prompt)
                        self._start_answer(prompt)
            backlog = int(sum(prompt.row_count for prompt in queue))
            group.record_status(GroupStatus(outage=None, prefill_token_count=backlog), 0)
        counts = [group.capacity.session_count for group in self._groups.values()]
        self.session_spreads.append(max(counts) - np.mean(counts))
        self.engine.call_later(INTERVAL_S, self._compute_prompts)

    def _start_answer(self, prompt):
        def finish_answer():
            conversation.tokens.extend([0] * token_count)
            hashes = hash_prefixes(conversation, BLOCK_SIZE)
            group.capacity.release_session(conversation)
            group.affinity.add_prefixes(hashes)
            for digest in hashes:
                self._block_owners[group].setdefault(digest, prompt)
            self.engine.call_later(plan.think_time_s, self.start_turn, conversation)

        conversation = prompt.conversation
        plan, group = conversation.plan, conversation.group
        self.delays_s[plan.request.kind].append(self.engine.now - conversation.started_at)
        is_cancelled = plan.interruption == "cancel"
        token_count = plan.interruption_position if is_cancelled else plan.request.max_tokens
        self.engine.call_later(token_count * TOKEN_TIME_S, finish_answer)


class Prompt:
    def __init__(self, conversation, row_count, owners, now):
        self.conversation, self.row_count, self.owners = conversation, row_count, owners
        self.priority = now + row_count * PREFILL_AGING_S


def run_model(
    workload: str = "skewed",
    group_count: int = 10,
    session_count: int = 2000,
    row_rate: int = 7600,
    duration_s: float = 310,
    seed: int = 51,
):
    model = QueueModel(group_count, row_rate)
    planner = TurnPlanner(WORKLOADS[workload], seed, 4096, session_count, token_offset=0)
    for index in range(session_count):
        conversation = Conversation(planner.generate_plans(index))
        model.engine.call_later(planner.get_start_delay(index), model.start_turn, conversation)
    model.engine.run_for(duration_s)
    for kind, delays_s in sorted(model.delays_s.items()):
        figures = "/".join(f"{value:.1f}" for value in np.percentile(delays_s, [50, 99, 100]))
        print(f"{kind}: {len(delays_s):,} turns, p50/p99/max {figures} s", end="; ")
    print(
        f"{model.computed_count:,} prompt rows; the fullest group has "
        f"{np.mean(model.session_spreads):.0f} sessions more than the mean"
    )


if __name__ == "__main__":
    typer.run(run_model)

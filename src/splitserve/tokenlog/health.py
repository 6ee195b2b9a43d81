"""Summarizes the health of the log's members for the cluster's status. Does no I/O."""

from collections.abc import Sequence
from typing import NamedTuple

from splitserve.tokenlog.store import MemberHealth


class LogHealth(NamedTuple):
    members: Sequence[MemberHealth] = ()

    @property
    def leader_name(self) -> str | None:
        return next((member.name for member in self.members if member.is_leader), None)

    @property
    def rejects_writes(self) -> bool:
        return 2 * sum(member.state == "disk_error" for member in self.members) > len(self.members)

    def describe_problem(self) -> str | None:
        if not self.members:
            return "the log's members have not answered yet"
        names_by_problem: dict[str, list[str]] = {}
        for member in self.members:
            if member.state != "healthy":
                problem = f"({member.state.replace('_', ' ')}): {member.detail}"
                names_by_problem.setdefault(problem, []).append(member.name)
        problems = (
            f"log node {', '.join(names)} {text}" for text, names in names_by_problem.items()
        )
        return "; ".join(problems) or None

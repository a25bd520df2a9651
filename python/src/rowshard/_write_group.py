"""The failures that a writer's flushes report."""

from collections.abc import Iterator

from rowshard._errors import FlushError, WriteError

_MAX_LISTED_FAILURE_COUNT = 100_000


class WriteGroup:
    """The writes between the starts of two flushes. The groups of a writer form a linked list."""

    __slots__ = ("failure_count", "failures", "index", "successor", "unfinished_count")

    def __init__(self, index: int = 0) -> None:
        self.index = index
        self.successor: WriteGroup | None = None
        self.unfinished_count = 0
        self.failure_count = 0
        self.failures: list[WriteError] = []

    def add_failure(self, failure: WriteError) -> None:
        self.failure_count += 1
        if len(self.failures) < _MAX_LISTED_FAILURE_COUNT:
            self.failures.append(failure)

    def iterate_until(self, end: "WriteGroup") -> Iterator["WriteGroup"]:
        """Yields this group and its successors that precede `end`."""
        group: WriteGroup | None = self
        while group is not None and group.index < end.index:
            yield group
            group = group.successor

    def create_report(self, end: "WriteGroup") -> FlushError | None:
        groups = list(self.iterate_until(end))
        failures = [failure for group in groups for failure in group.failures]
        failure_count = sum(group.failure_count for group in groups)
        return FlushError(failure_count, failures[:_MAX_LISTED_FAILURE_COUNT]) if failures else None

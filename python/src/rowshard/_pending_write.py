"""One write, from its call to its outcome."""

from collections.abc import Callable
from typing import TypeAlias

from rowshard._errors import WriteError
from rowshard._types import WriteResult
from rowshard._write_group import WriteGroup
from rowshard.gateway.v1 import gateway_pb2

# The Python objects of one write.
OVERHEAD_BYTES = 500

RowId: TypeAlias = tuple[str, bytes]


class PendingWrite:
    """One write of a Writer."""

    __slots__ = (
        "_commutes",
        "_deadline",
        "_encoding",
        "_failure_count",
        "_first_attempt_time",
        "_group",
        "_id",
        "_is_accepted",
        "_is_indeterminate",
        "_outcome",
        "_row",
        "_size_bytes",
        "_throttle_time",
        "_wait_until",
        "idempotency_key",
    )

    def __init__(
        self,
        wait_until: Callable[[Callable[[], bool]], None],
        write_id: int,
        row: RowId,
        idempotency_key: bytes | None,
        encoding: bytes,
        commutes: bool,
    ) -> None:
        self.idempotency_key = idempotency_key
        self._wait_until = wait_until
        self._id = write_id
        self._row = row
        self._encoding = encoding
        self._size_bytes = len(encoding) + OVERHEAD_BYTES
        self._commutes = commutes
        # Of the first attempt that may have taken effect, or else of the latest one.
        self._first_attempt_time = 0.0
        self._deadline = 0.0
        self._failure_count = 0
        self._throttle_time: float | None = None
        self._is_accepted = False
        # None once it has finished, and for a write that the writer has made itself.
        self._group: WriteGroup | None = None
        # Whether an earlier attempt may have taken effect, or still may.
        self._is_indeterminate = False
        self._outcome: gateway_pb2.Outcome | WriteError | None = None

    def is_done(self) -> bool:
        return self._outcome is not None

    def wait_for_result(self) -> WriteResult:
        """Waits until the write is saved, or raises its WriteError, which flush raises too."""
        if self._outcome is None:
            self._wait_until(self.is_done)
        outcome = self._outcome
        if isinstance(outcome, WriteError):
            raise outcome
        assert outcome is not None
        counters = {counter.column: counter.value for counter in outcome.counters}
        return WriteResult(not outcome.condition_failed, outcome.duplicate, counters)

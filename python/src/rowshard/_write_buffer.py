"""The state of a writer's unfinished writes, without any I/O."""

import heapq
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable

from rowshard._errors import FlushError, RowshardError, WriteError, WriteStatus
from rowshard._gateways import compute_retry_delay
from rowshard._types import WriteResult
from rowshard.gateway.v1 import gateway_pb2

_TARGET_REQUEST_BYTES = 1 << 20
_MAX_LISTED_FAILURE_COUNT = 100_000

# The Python objects of one write.
_WRITE_OVERHEAD_BYTES = 500

# Protobuf merges concatenated messages, so a request is a join of encoded parts.
_FLUSH_PART = gateway_pb2.WriteRequest(flush=True).SerializeToString()


class PendingWrite:
    """One write of a Writer."""

    __slots__ = (
        "_buffer",
        "_commutes",
        "_deadline",
        "_encoding",
        "_failure_count",
        "_id",
        "_is_indeterminate",
        "_outcome",
        "_row",
        "idempotency_key",
    )

    def __init__(
        self,
        buffer: "WriteBuffer",
        write_id: int,
        row: tuple[str, bytes],
        idempotency_key: bytes | None,
        encoding: bytes,
        commutes: bool,
    ) -> None:
        self.idempotency_key = idempotency_key
        self._buffer = buffer
        self._id = write_id
        self._row = row
        self._encoding = encoding
        self._commutes = commutes
        self._deadline = 0.0
        self._failure_count = 0
        # Whether an earlier attempt may have taken effect, or still may.
        self._is_indeterminate = False
        self._outcome: gateway_pb2.Outcome | WriteError | None = None

    def is_done(self) -> bool:
        return self._outcome is not None

    def wait_for_result(self) -> WriteResult:
        """Waits until the write is saved, or raises its WriteError, which flush raises too."""
        self._buffer.wait_for_outcomes(self.is_done)
        outcome = self._outcome
        if isinstance(outcome, WriteError):
            raise outcome
        assert outcome is not None
        counters = {counter.column: counter.value for counter in outcome.counters}
        return WriteResult(not outcome.condition_failed, outcome.duplicate, counters)


class _RowState:
    """The unfinished writes of one row. Several are active only if they all commute."""

    __slots__ = ("active_count", "commutes", "waiting")

    def __init__(self, commutes: bool) -> None:
        self.active_count = 1
        self.commutes = commutes
        self.waiting: deque[PendingWrite] = deque()


class WriteBuffer:
    """Decides which writes are sent, retried and failed. Thread-safe.

    A write becomes active, and can be sent, only when every earlier write of its row has finished
    or commutes with it. With that rule and an idempotency key, no retry and no delayed attempt can
    reorder a row's saved writes. See journal/design/interfaces/gateway.md.
    """

    def __init__(self, capacity_bytes: int, timeout: float) -> None:
        self._capacity_bytes = capacity_bytes
        self._timeout = timeout
        self._process_id = os.getpid()
        self._lock = threading.Lock()
        self._has_outcomes = threading.Condition(self._lock)
        self._has_work = threading.Condition(self._lock)
        self._used_bytes = 0
        # Most rows have one unfinished write, which then stands for their state.
        self._rows: dict[tuple[str, bytes], PendingWrite | _RowState] = {}
        # In the order of the calls, and so of the flushes that cover them.
        self._unfinished: dict[int, PendingWrite] = {}
        # In the order of their deadlines.
        self._active: dict[int, PendingWrite] = {}
        # Each active write is in one of these three. The first two can also hold finished ones.
        self._sendable: deque[PendingWrite] = deque()
        self._delayed: list[tuple[float, int, PendingWrite]] = []
        self._in_flight: dict[int, PendingWrite] = {}
        self._stream_number = 0
        self._is_flush_due = False
        self._is_closing = False
        self._is_stopped = False
        self._last_cause = "no gateway has answered"
        self._failure_count = 0
        self._failures: list[WriteError] = []

    def add_write(self, write: PendingWrite) -> None:
        """Blocks while the buffer is full."""
        with self._lock:
            while self._used_bytes >= self._capacity_bytes:
                self._check_process()
                self._has_outcomes.wait()
            if self._is_closing:
                raise RowshardError("CLIENT_CLOSED", "the writer is closed")
            self._used_bytes += len(write._encoding) + _WRITE_OVERHEAD_BYTES
            self._unfinished[write._id] = write
            row = self._rows.setdefault(write._row, write)
            if row is write:
                self._activate_write(write)
                return
            if isinstance(row, PendingWrite):
                row = self._rows[write._row] = _RowState(row._commutes)
            row.waiting.append(write)
            self._activate_waiting(row)

    def wait_for_outcomes(self, predicate: Callable[[], bool]) -> None:
        self._check_process()
        with self._lock:
            if not predicate():
                self._is_flush_due = True
                self._has_work.notify_all()
                self._has_outcomes.wait_for(predicate)

    def flush_writes(self, is_closing: bool) -> None:
        self._check_process()
        with self._lock:
            self._is_closing |= is_closing
            earlier = list(self._unfinished.values())

        def are_all_done() -> bool:
            while earlier and earlier[-1].is_done():
                earlier.pop()
            return not earlier

        self.wait_for_outcomes(are_all_done)
        with self._lock:
            failure_count, failures = self._failure_count, self._failures
            self._failure_count, self._failures = 0, []
        if failure_count > 0:
            raise FlushError(failure_count, failures)

    def wait_for_writes(self) -> bool:
        """Waits for an active write, and returns False instead if the buffer is stopped."""
        with self._lock:
            self._has_work.wait_for(lambda: self._active or self._is_stopped)
            return not self._is_stopped

    def get_stream_number(self) -> int:
        return self._stream_number

    def invalidate_stream(self) -> None:
        """Keeps the current stream from taking a write."""
        with self._lock:
            self._stream_number += 1

    def take_request(self, stream_number: int) -> bytes | None:
        """Waits for the next encoded WriteRequest of a stream, or returns None after its end."""
        with self._lock:
            while stream_number == self._stream_number:
                parts = self._take_sendable()
                if self._is_flush_due and not self._sendable:
                    self._is_flush_due = False
                    parts.append(_FLUSH_PART)
                if parts:
                    return b"".join(parts)
                self._has_work.wait()
            return None

    def handle_outcomes(self, outcomes: Iterable[gateway_pb2.Outcome]) -> tuple[bool, bool]:
        """Returns whether any write was saved, and whether any has timed out in the gateway."""
        has_saved = has_timed_out = False
        saved = gateway_pb2.Outcome.SAVED
        with self._lock:
            for outcome in outcomes:
                write = self._in_flight.pop(outcome.id, None)
                if write is None:
                    continue
                if outcome.status == saved:
                    has_saved = True
                    self._finish_active(write, outcome)
                else:
                    has_timed_out |= outcome.error_code == "TIMEOUT"
                    self._handle_failure(write, outcome)
            self._has_outcomes.notify_all()
        return has_saved, has_timed_out

    def end_stream(self, cause: RowshardError, is_permanent: bool) -> None:
        """Makes the unanswered writes sendable again, or fails all if the cause is permanent."""
        with self._lock:
            self._stream_number += 1
            self._last_cause = str(cause)
            for write in self._in_flight.values():
                write._is_indeterminate = True
            self._sendable.extendleft(reversed(self._in_flight.values()))
            self._in_flight.clear()
            if is_permanent:
                for write in list(self._active.values()):
                    self._abandon_write(write, cause.code, cause.message)
            self._has_work.notify_all()

    def run_timers(self) -> None:
        """Fails the writes that are past their deadlines, and starts the retries that are due."""
        now = time.monotonic()
        with self._lock:
            expired = []
            for write in self._active.values():
                if write._deadline > now:
                    break
                expired.append(write)
            for write in expired:
                message = f"not saved within timeout={self._timeout} s; {self._last_cause}"
                self._abandon_write(write, "TIMEOUT", message)
            while self._delayed and self._delayed[0][0] <= now:
                self._sendable.append(heapq.heappop(self._delayed)[2])
                self._has_work.notify_all()
            while self._sendable and self._sendable[0].is_done():
                self._sendable.popleft()

    def stop_buffer(self, cause: RowshardError) -> None:
        """Fails the remaining writes, and releases the threads that wait for work."""
        with self._lock:
            self._is_closing = self._is_stopped = True
        self.end_stream(cause, is_permanent=True)

    def _check_process(self) -> None:
        if self._process_id != os.getpid():
            raise RowshardError("CLIENT_CLOSED", "a writer cannot be used after a fork")

    def _activate_waiting(self, row: _RowState) -> None:
        while row.waiting and (
            row.active_count == 0 or (row.commutes and row.waiting[0]._commutes)
        ):
            write = row.waiting.popleft()
            row.active_count += 1
            row.commutes = write._commutes
            self._activate_write(write)

    def _activate_write(self, write: PendingWrite) -> None:
        write._deadline = time.monotonic() + self._timeout
        if not self._sendable or not self._active:
            self._has_work.notify_all()
        self._active[write._id] = write
        self._sendable.append(write)

    def _take_sendable(self) -> list[bytes]:
        parts: list[bytes] = []
        size_bytes = 0
        while self._sendable:
            write = self._sendable[0]
            size_bytes += len(write._encoding)
            if parts and size_bytes > _TARGET_REQUEST_BYTES:
                break
            self._sendable.popleft()
            if write._outcome is None:
                self._in_flight[write._id] = write
                parts.append(write._encoding)
        return parts

    def _handle_failure(self, write: PendingWrite, outcome: gateway_pb2.Outcome) -> None:
        write._is_indeterminate |= outcome.status != gateway_pb2.Outcome.NOT_APPLIED
        if outcome.retryable:
            self._last_cause = f"{outcome.error_code}: {outcome.error_message}"
            write._failure_count += 1
            retry_time = time.monotonic() + compute_retry_delay(write._failure_count)
            heapq.heappush(self._delayed, (retry_time, write._id, write))
        elif write._is_indeterminate:
            self._abandon_write(write, outcome.error_code, outcome.error_message)
        else:
            failure = self._record_failure(write, outcome.error_code, outcome.error_message)
            self._finish_active(write, failure)

    def _abandon_write(self, write: PendingWrite, code: str, message: str) -> None:
        """Also fails the row's waiting writes, which an attempt of `write` could overwrite."""
        write._is_indeterminate |= self._in_flight.pop(write._id, None) is not None
        failure = self._record_failure(write, code, message)
        row = self._rows[write._row]
        while isinstance(row, _RowState) and row.waiting:
            later = row.waiting.popleft()
            reason = f"an earlier write to the row has failed: {message}"
            self._finish_write(later, self._record_failure(later, code, reason))
        self._finish_active(write, failure)
        self._has_outcomes.notify_all()

    def _record_failure(self, write: PendingWrite, code: str, message: str) -> WriteError:
        status = WriteStatus.UNKNOWN if write._is_indeterminate else WriteStatus.NOT_APPLIED
        failure = WriteError(code, message, status, *write._row, write.idempotency_key)
        self._failure_count += 1
        if len(self._failures) < _MAX_LISTED_FAILURE_COUNT:
            self._failures.append(failure)
        return failure

    def _finish_active(
        self, write: PendingWrite, outcome: gateway_pb2.Outcome | WriteError
    ) -> None:
        self._finish_write(write, outcome)
        del self._active[write._id]
        row = self._rows.pop(write._row)
        if isinstance(row, PendingWrite):
            return
        row.active_count -= 1
        if row.active_count == 0 and row.waiting:
            self._activate_waiting(row)
            # The gateway's linger would otherwise delay each write of a busy row.
            self._is_flush_due = True
        if row.active_count > 0:
            self._rows[write._row] = row

    def _finish_write(self, write: PendingWrite, outcome: gateway_pb2.Outcome | WriteError) -> None:
        self._used_bytes -= len(write._encoding) + _WRITE_OVERHEAD_BYTES
        write._encoding = b""
        write._outcome = outcome
        del self._unfinished[write._id]

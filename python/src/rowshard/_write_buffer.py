"""The state of a writer's unfinished writes, without any I/O."""

import heapq
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from typing import TypeAlias

from rowshard._errors import RowshardError, WriteError, WriteStatus
from rowshard._gateways import compute_retry_delay
from rowshard._pending_write import PendingWrite, RowId
from rowshard._throttled_writes import ThrottledWrites
from rowshard._unknown_writes import UnknownWrites, create_fence, is_fence
from rowshard._write_group import WriteGroup
from rowshard.gateway.v1 import gateway_pb2

_TARGET_REQUEST_BYTES = 1 << 20

# The failures of a repetition that a delayed attempt would get too.
_DECIDING_CODES = frozenset({"INVALID_ARGUMENT", "KEY_CONFLICT", "KEY_EXPIRED"})

# Protobuf merges concatenated messages, so a request is a join of encoded parts.
_FLUSH_PART = gateway_pb2.WriteRequest(flush=True).SerializeToString()

Command: TypeAlias = PendingWrite | Callable[[], None]


class _RowState:
    """The unfinished writes of one row. Several are active only if they all commute."""

    __slots__ = ("active_count", "commutes", "waiting")

    def __init__(self, commutes: bool) -> None:
        self.active_count = 1
        self.commutes = commutes
        self.waiting: deque[PendingWrite] = deque()


class WriteBuffer:
    """Decides which writes are sent, retried and failed. Thread-safe for the writer's own threads.

    A write becomes active, and can be sent, only when every earlier write of its row has finished
    or commutes with it. With that rule and an idempotency key, no retry and no delayed attempt can
    reorder a row's saved writes. See journal/design/interfaces/gateway.md.
    """

    def __init__(self, capacity_bytes: int, timeout: float) -> None:
        # Any thread may read these four.
        self.timeout = timeout
        self.free_bytes = capacity_bytes
        self.open_group = WriteGroup()
        self.is_stopped = False
        self._lock = threading.Lock()
        self._has_work = threading.Condition(self._lock)
        self._waiters: list[tuple[Callable[[], bool], Callable[[], None]]] = []
        # Most rows have one unfinished write, which then stands for their state.
        self._rows: dict[RowId, PendingWrite | _RowState] = {}
        self._unknown = UnknownWrites(capacity_bytes)
        self._throttled = ThrottledWrites(timeout)
        # The active writes that are not throttled, in the order of their deadlines.
        self._active: dict[int, PendingWrite] = {}
        # Each of those is in one of these three. The first two can also hold finished ones.
        self._sendable: deque[PendingWrite] = deque()
        self._delayed: list[tuple[float, int, PendingWrite]] = []
        self._in_flight: dict[int, PendingWrite] = {}
        self._stream_number = 0
        self._is_flush_due = False
        self._is_closing = False
        self._last_cause = "no gateway has answered"

    def run_commands(self, commands: Iterable[Command]) -> int:
        """Adds the writes and calls the functions, in order. Returns the size of the writes."""
        with self._lock:
            earlier_free_bytes = self.free_bytes
            for command in commands:
                if not isinstance(command, PendingWrite):
                    command()
                elif not self._is_closing:
                    self._accept_write(command)
            return earlier_free_bytes - self.free_bytes

    def add_waiter(self, predicate: Callable[[], bool], listener: Callable[[], None]) -> None:
        """A command that calls `listener` once `predicate` holds, or the buffer has stopped."""
        if self.is_stopped or predicate():
            listener()
        else:
            self._waiters.append((predicate, listener))
            self._is_flush_due = True
            self._has_work.notify_all()

    def start_group(self, is_closing: bool) -> WriteGroup:
        """A command that returns a new group for the later writes."""
        self._is_closing |= is_closing
        group = self.open_group.successor = WriteGroup(self.open_group.index + 1)
        self.open_group = group
        return group

    def stop_buffer(self, cause: RowshardError) -> None:
        """A command that fails the remaining writes, and releases the threads that wait."""
        self.start_group(is_closing=True)
        self._end_stream(cause, is_permanent=True)
        self.is_stopped = True
        self._wake_waiters()

    def has_active_writes(self) -> bool:
        return bool(self._active or self._throttled.tables)

    def wait_for_writes(self) -> bool:
        """Waits for an active write, and returns False instead if the buffer is stopped."""
        with self._lock:
            self._has_work.wait_for(lambda: self._active or self.is_stopped)
            return not self.is_stopped

    def get_stream_number(self) -> int:
        return self._stream_number

    def take_request(self, stream_number: int, has_ages: bool) -> bytes | None:
        """Waits for the next encoded WriteRequest of a stream, or returns None after its end."""
        with self._lock:
            while stream_number == self._stream_number and not self.is_stopped:
                parts = self._take_sendable(has_ages)
                if self._is_flush_due and not self._sendable:
                    self._is_flush_due = False
                    parts.append(_FLUSH_PART)
                if parts:
                    return b"".join(parts)
                self._has_work.wait()
            return None

    def has_writes_in_flight(self) -> bool:
        return bool(self._in_flight)

    def compute_backlog_age(self) -> float:
        """Returns the seconds for which the oldest active write has been active, or 0."""
        with self._lock:
            oldest = next(iter(self._active.values()), None)
            return 0 if oldest is None else time.monotonic() + self.timeout - oldest._deadline

    def handle_outcomes(self, outcomes: Iterable[gateway_pb2.Outcome]) -> tuple[bool, bool]:
        """Returns whether any write was saved, and whether any has timed out in the gateway."""
        has_saved = has_timed_out = False
        saved = gateway_pb2.Outcome.SAVED
        with self._lock:
            for outcome in outcomes:
                is_saved = outcome.status == saved
                # Also for a write whose own timeout was shorter than the gateway's.
                has_timed_out |= not is_saved and outcome.error_code == "TIMEOUT"
                write = self._in_flight.pop(outcome.id, None)
                if write is None:
                    continue
                if is_saved:
                    has_saved = True
                    self._finish_active(write, outcome)
                    if write._row[0] in self._throttled.tables:
                        self._release_writes(self._throttled.record_save(write._row[0]))
                else:
                    self._handle_failure(write, outcome)
            self._wake_waiters()
        return has_saved, has_timed_out

    def end_stream(self, cause: RowshardError, is_permanent: bool) -> None:
        """Makes the unanswered writes sendable again, or fails all if the cause is permanent."""
        with self._lock:
            self._end_stream(cause, is_permanent)
            self._wake_waiters()

    def run_timers(self) -> None:
        """Fails the writes that are past their deadlines, and starts the retries that are due."""
        now = time.monotonic()
        with self._lock:
            expired = self._throttled.take_expired()
            for write in self._active.values():
                if write._deadline > now:
                    break
                expired.append(write)
            for write in expired:
                message = f"not saved within timeout={self.timeout} s; {self._last_cause}"
                self._abandon_write(write, "TIMEOUT", message)
            while self._delayed and self._delayed[0][0] <= now:
                self._sendable.append(heapq.heappop(self._delayed)[2])
                self._has_work.notify_all()
            while self._sendable and self._sendable[0].is_done():
                self._sendable.popleft()
            self._release_writes(self._throttled.take_probes())
            if expired:
                self._wake_waiters()

    def _end_stream(self, cause: RowshardError, is_permanent: bool) -> None:
        self._stream_number += 1
        self._last_cause = str(cause)
        for write in self._in_flight.values():
            write._is_indeterminate = True
        self._sendable.extendleft(reversed(self._in_flight.values()))
        self._in_flight.clear()
        if is_permanent:
            for write in [*self._active.values(), *self._throttled.take_all()]:
                self._abandon_write(write, cause.code, cause.message)
        self._has_work.notify_all()

    def _wake_waiters(self) -> None:
        waiters, self._waiters = self._waiters, []
        for predicate, listener in waiters:
            if self.is_stopped or predicate():
                listener()
            else:
                self._waiters.append((predicate, listener))

    def _accept_write(self, write: PendingWrite) -> None:
        if write._row in self._unknown.rows:
            for predecessor in self._unknown.take_predecessors(write):
                self._enqueue_write(predecessor)
        write._is_accepted = True
        write._group = self.open_group
        self.open_group.unfinished_count += 1
        self._enqueue_write(write)

    def _enqueue_write(self, write: PendingWrite) -> None:
        self.free_bytes -= write._size_bytes
        row = self._rows.setdefault(write._row, write)
        if row is write:
            self._activate_write(write)
            return
        if isinstance(row, PendingWrite):
            row = self._rows[write._row] = _RowState(row._commutes)
        row.waiting.append(write)
        self._activate_waiting(row)

    def _activate_waiting(self, row: _RowState) -> None:
        while row.waiting and (
            row.active_count == 0 or (row.commutes and row.waiting[0]._commutes)
        ):
            write = row.waiting.popleft()
            row.active_count += 1
            row.commutes = write._commutes
            self._activate_write(write)

    def _activate_write(self, write: PendingWrite) -> None:
        if write._row[0] in self._throttled.tables:
            self._throttled.add_write(write)
        else:
            self._start_write(write)

    def _release_writes(self, writes: list[PendingWrite]) -> None:
        for write in writes:
            self._start_write(write)

    def _start_write(self, write: PendingWrite) -> None:
        write._deadline = time.monotonic() + self.timeout
        if not self._sendable or not self._active:
            self._has_work.notify_all()
        self._active[write._id] = write
        self._sendable.append(write)

    def _take_sendable(self, has_ages: bool) -> list[bytes]:
        now = time.monotonic()
        parts: list[bytes] = []
        size_bytes = 0
        while self._sendable:
            write = self._sendable[0]
            size_bytes += len(write._encoding)
            if parts and size_bytes > _TARGET_REQUEST_BYTES:
                break
            self._sendable.popleft()
            if write._outcome is not None:
                continue
            if write._group is None and not has_ages and not is_fence(write):
                # Without its age, the writer's own repetition could outlive its key.
                self._finish_active(write, gateway_pb2.Outcome())
                self._wake_waiters()
                continue
            self._in_flight[write._id] = write
            encoding = write._encoding
            if not write._is_indeterminate:
                write._first_attempt_time = now
            elif has_ages:
                request = gateway_pb2.WriteRequest.FromString(encoding)
                request.mutations[0].retry_age_millis = int(
                    (now - write._first_attempt_time) * 1000
                )
                encoding = request.SerializeToString()
            parts.append(encoding)
        return parts

    def _handle_failure(self, write: PendingWrite, outcome: gateway_pb2.Outcome) -> None:
        write._is_indeterminate |= outcome.status != gateway_pb2.Outcome.NOT_APPLIED
        if outcome.retryable:
            self._last_cause = f"{outcome.error_code}: {outcome.error_message}"
        if outcome.throttled:
            del self._active[write._id]
            self._throttled.add_write(write)
        elif outcome.retryable:
            write._failure_count += 1
            retry_time = time.monotonic() + compute_retry_delay(write._failure_count)
            heapq.heappush(self._delayed, (retry_time, id(write), write))
        elif write._group is None and outcome.error_code in _DECIDING_CODES:
            self._finish_repetition(write, outcome)
        elif write._is_indeterminate:
            self._abandon_write(write, outcome.error_code, outcome.error_message)
        else:
            failure = self._record_failure(write, outcome.error_code, outcome.error_message)
            self._finish_active(write, failure)

    def _finish_repetition(self, write: PendingWrite, outcome: gateway_pb2.Outcome) -> None:
        # A rejection stores no key, and the row's next write may remove its cause.
        if outcome.error_code == "INVALID_ARGUMENT" and not is_fence(write):
            fence = create_fence(write)
            row = self._rows[write._row]
            if isinstance(row, _RowState):
                self.free_bytes -= fence._size_bytes
                row.waiting.appendleft(fence)
        self._finish_active(write, outcome)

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

    def _record_failure(self, write: PendingWrite, code: str, message: str) -> WriteError:
        status = WriteStatus.UNKNOWN if write._is_indeterminate else WriteStatus.NOT_APPLIED
        failure = WriteError(code, message, status, *write._row, write.idempotency_key)
        if write._group is not None:
            write._group.add_failure(failure)
        if write._is_indeterminate and write.idempotency_key is not None and code != "KEY_EXPIRED":
            self._unknown.add_write(write)
        return failure

    def _finish_active(
        self, write: PendingWrite, outcome: gateway_pb2.Outcome | WriteError
    ) -> None:
        self._finish_write(write, outcome)
        self._active.pop(write._id, None)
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
        self.free_bytes += write._size_bytes
        write._encoding = b""
        write._outcome = outcome
        if write._group is not None:
            write._group.unfinished_count -= 1
            write._group = None

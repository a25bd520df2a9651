"""What the application's threads do with a writer."""

import queue
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from rowshard._errors import RowshardError
from rowshard._pending_write import PendingWrite
from rowshard._process import check_process
from rowshard._write_buffer import Command, WriteBuffer
from rowshard._write_group import WriteGroup

_TIMER_INTERVAL = 0.05


class WriteQueue:
    """Passes writes and commands to a WriteBuffer, in order. Thread-safe.

    A signal handler can raise an exception, or call the writer, at any point of the main thread.
    So an application's thread holds no lock, and changes the buffer only by one atomic `put`.
    """

    def __init__(self, buffer: WriteBuffer) -> None:
        self._buffer = buffer
        self._commands: queue.SimpleQueue[Command] = queue.SimpleQueue()
        # An estimate, which is corrected whenever the queue is empty.
        self._queued_bytes = 0
        self._first_unreported = buffer.open_group
        self._is_closing = False

    def add_write(self, write: PendingWrite) -> None:
        """Blocks while the buffer is full."""
        check_process()
        if self._buffer.free_bytes <= self._queued_bytes:
            self.wait_until(lambda: self._buffer.free_bytes > 0)
        if not self._is_closing:
            self._queued_bytes += write._size_bytes
            self._commands.put(write)
        if self._is_closing:
            # The order in the queue decides whether the close covers this write.
            self.wait_until(lambda: True)
            if not write._is_accepted:
                raise RowshardError("CLIENT_CLOSED", "the writer is closed")

    def wait_until(self, predicate: Callable[[], bool]) -> None:
        """Waits until `predicate` holds after the earlier commands, or the buffer has stopped."""
        check_process()
        is_waiting = threading.Lock()
        is_waiting.acquire()
        self._submit_command(lambda: self._buffer.add_waiter(predicate, is_waiting.release))
        if not self._buffer.is_stopped:
            is_waiting.acquire()

    def flush_writes(self, is_closing: bool) -> None:
        """Reports each earlier write's failure that no finished flush had reported at this call."""
        check_process()
        first = self._first_unreported
        ends: list[WriteGroup] = []
        if is_closing:
            self._is_closing = True
        self._submit_command(lambda: ends.append(self._buffer.start_group(is_closing)))
        self.wait_until(
            lambda: all(group.unfinished_count == 0 for group in first.iterate_until(ends[0]))
        )
        end = ends[0] if ends else self._buffer.open_group
        report = first.create_report(end)
        # Nothing from here on calls a function, so no signal handler can discard the report.
        if end.index > self._first_unreported.index:
            self._first_unreported = end
        if report is not None:
            raise report

    def request_stop(self, cause: RowshardError) -> None:
        self._is_closing = True
        self._submit_command(lambda: self._buffer.stop_buffer(cause))

    def run_commands(self) -> None:
        """Runs the commands and the timers until the buffer has stopped."""
        timer_time = 0.0
        try:
            while not self._buffer.is_stopped:
                with suppress(queue.Empty):
                    timeout = _TIMER_INTERVAL if self._buffer.has_active_writes() else None
                    self._drain_queue([self._commands.get(timeout=timeout)])
                if time.monotonic() >= timer_time:
                    timer_time = time.monotonic() + _TIMER_INTERVAL
                    self._buffer.run_timers()
        except Exception as failure:
            # Otherwise a flush would wait forever.
            cause = RowshardError("INTERNAL", repr(failure))
            self._is_closing = True
            self._buffer.run_commands([lambda: self._buffer.stop_buffer(cause)])
        self._drain_queue([])

    def _submit_command(self, command: Callable[[], None]) -> None:
        if not self._buffer.is_stopped:
            self._commands.put(command)

    def _drain_queue(self, commands: list[Command]) -> None:
        commands += [self._commands.get_nowait() for _ in range(self._commands.qsize())]
        size_bytes = self._buffer.run_commands(commands)
        self._queued_bytes = 0 if self._commands.empty() else self._queued_bytes - size_bytes

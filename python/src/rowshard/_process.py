"""What a fork and the end of the process mean for clients and writers."""

import atexit
import multiprocessing
import multiprocessing.util
import os
import sys
import threading
from collections.abc import Callable

from rowshard._errors import RowshardError

_has_used_grpc = False
_has_inherited_grpc = False
_exit_thread_lock = threading.Lock()
_exit_thread: threading.Thread | None = None
_exit_finalizer: object | None = None
_exit_handlers: dict[Callable[[], None], None] = {}


def _handle_fork() -> None:
    global _has_inherited_grpc
    _has_inherited_grpc = _has_used_grpc
    for handler in list(_exit_handlers):
        unregister_exit_handler(handler)


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_handle_fork)


def has_inherited_grpc() -> bool:
    """Returns whether this process has gRPC's state without its threads, so calls would hang."""
    return _has_inherited_grpc


def check_process() -> None:
    """Must precede each use of gRPC or of a writer."""
    global _has_used_grpc
    if _has_inherited_grpc:
        raise RowshardError(
            "CLIENT_CLOSED",
            "gRPC cannot be used after a fork of a process that has used a client; fork before the "
            "first call or writer, or use multiprocessing's start method 'spawn' or 'forkserver'",
        )
    _has_used_grpc = True


def register_exit_handler(handler: Callable[[], None]) -> None:
    """Runs `handler` at a normal exit, after the threads that are not daemons."""
    global _exit_finalizer
    atexit.register(handler)
    _exit_handlers[handler] = None
    # Such a child ends with os._exit, which skips atexit, but it first waits for its threads.
    if (
        sys.version_info < (3, 13)
        and multiprocessing.parent_process() is not None
        and multiprocessing.get_start_method() != "spawn"
    ):
        # The thread starts only after the child's target, which may join all threads.
        if _exit_finalizer is None:
            _exit_finalizer = multiprocessing.util.Finalize(
                None, _start_exit_thread, exitpriority=0
            )
        if multiprocessing.util.is_exiting():
            _start_exit_thread()


def unregister_exit_handler(handler: Callable[[], None]) -> None:
    atexit.unregister(handler)
    _exit_handlers.pop(handler, None)


def _start_exit_thread() -> None:
    global _exit_thread
    with _exit_thread_lock:
        if _exit_thread is None:
            thread = threading.Thread(target=_await_exit, name="rowshard-exit", daemon=False)
            thread.start()
            _exit_thread = thread


def _await_exit() -> None:
    while others := [
        thread
        for thread in threading.enumerate()
        if not thread.daemon and thread.is_alive() and thread is not threading.current_thread()
    ]:
        others[0].join()
    for handler in reversed(list(_exit_handlers)):
        try:
            handler()
        except RowshardError as failure:
            sys.excepthook(type(failure), failure, failure.__traceback__)

"""The attempts of one read, within its timeout."""

import threading
import time
from collections.abc import Callable, Iterator
from typing import TypeVar

import grpc
from google.protobuf.message import Message

from rowshard._errors import RowshardError, convert_rpc_error
from rowshard._gateways import METHOD_PREFIX, Failover, Gateway, GatewayList

_Result = TypeVar("_Result")

# A gateway then answers each page of a scan, so a selective scan does not time out.
_METADATA = [("rowshard-scan-progress", "true")]


class GatewayDelayedError(Exception):
    """Raised by the converter of a stream to continue it on the next gateway."""


class ReadCall:
    """One read, which one thread at a time advances."""

    def __init__(
        self, gateways: GatewayList, timeout: float, method: str, request: Message
    ) -> None:
        self._failover = Failover(gateways, timeout)
        self._timeout = timeout
        self._path = METHOD_PREFIX + method
        self._request = request
        self._deadline = time.monotonic() + timeout
        self._is_retrying = False

    def fetch_response(self) -> bytes:
        while True:
            gateway = self._failover.select_gateway()
            method = gateway.channel.unary_unary(self._path)
            try:
                response: bytes = method(
                    self._request.SerializeToString(), timeout=self._deadline - time.monotonic()
                )
                return response
            except grpc.RpcError as failure:
                self._handle_failure(gateway, failure)

    def stream_results(
        self, converter: Callable[[Iterator[bytes]], Iterator[_Result]]
    ) -> Iterator[_Result]:
        """Repeats a failed call with the request, which `converter` advances past its results."""
        self._restart_timeout()
        while True:
            gateway = self._failover.select_gateway()
            method = gateway.channel.unary_stream(self._path)
            call = method(self._request.SerializeToString(), metadata=_METADATA)
            watchdog = _Watchdog(call, self._timeout)
            try:
                watchdog.start_thread()
                start_time = time.monotonic()
                for result in converter(self._receive_responses(call, watchdog)):
                    must_reconnect = self._failover.record_progress(time.monotonic() - start_time)
                    yield result
                    self._is_retrying = False
                    self._restart_timeout()
                    if must_reconnect:
                        break
                    start_time = time.monotonic()
                else:
                    return
            except GatewayDelayedError:
                self._failover.record_failure(gateway)
            except grpc.RpcError as failure:
                self._handle_failure(gateway, failure)
            finally:
                watchdog.stop_thread()
                call.cancel()

    def _restart_timeout(self) -> None:
        self._deadline = time.monotonic() + self._timeout

    def _receive_responses(self, call: Iterator[bytes], watchdog: "_Watchdog") -> Iterator[bytes]:
        deadline = self._deadline
        while (response := watchdog.receive_response(call, deadline)) is not None:
            yield response
            deadline = time.monotonic() + self._timeout
            # Attempts that each receive only the same first part of a result must time out.
            if not self._is_retrying:
                self._deadline = deadline

    def _handle_failure(self, gateway: Gateway, failure: grpc.RpcError) -> None:
        """Waits for the next attempt, or raises a RowshardError."""
        cause = convert_rpc_error(failure, gateway.address)
        if not self._failover.record_failure(gateway, failure):
            raise cause from None
        self._is_retrying = True
        delay = self._failover.compute_delay()
        if time.monotonic() + delay >= self._deadline:
            message = f"no answer within timeout={self._timeout} s; {cause}"
            raise RowshardError("TIMEOUT", message) from None
        time.sleep(delay)


class _Watchdog:
    """Cancels a stream whose next response is overdue. gRPC has only a deadline for all of it."""

    def __init__(self, call: grpc.Call, timeout: float) -> None:
        self._call = call
        self._check_interval = min(timeout / 10, 1.0) + 0.001
        self._deadline: float | None = None
        self._is_running = threading.Lock()

    def start_thread(self) -> None:
        self._is_running.acquire()
        threading.Thread(target=self._watch_call, name="rowshard-read", daemon=True).start()

    def stop_thread(self) -> None:
        if self._is_running.locked():
            self._is_running.release()

    def receive_response(self, responses: Iterator[bytes], deadline: float) -> bytes | None:
        self._deadline = deadline
        response = next(responses, None)
        self._deadline = None
        return response

    def _watch_call(self) -> None:
        while not self._is_running.acquire(timeout=self._check_interval):
            now = time.monotonic()
            deadline = self._deadline
            if deadline is not None and now >= deadline:
                self._call.cancel()

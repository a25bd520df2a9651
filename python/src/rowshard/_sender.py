"""The threads that move a WriteBuffer's writes to a gateway."""

import threading
from collections.abc import Callable, Iterator

import grpc

from rowshard._errors import RowshardError, convert_rpc_error, is_permanent
from rowshard._gateways import METHOD_PREFIX, Gateway, GatewayList, compute_retry_delay
from rowshard._write_buffer import WriteBuffer
from rowshard.gateway.v1 import gateway_pb2

_TIMER_INTERVAL = 0.05
_CLOSE_TIMEOUT = 1.0


class Sender:
    """Keeps one Write stream open, and replaces it on the next gateway when it fails."""

    def __init__(self, gateways: GatewayList, buffer: WriteBuffer) -> None:
        self._gateways = gateways
        self._buffer = buffer
        self._stopped = threading.Event()
        self._call: grpc.Call | None = None
        self._failure_count = 0
        self._stream_thread = self._start_thread(self._run_streams)
        self._start_thread(self._run_timers)

    def stop_threads(self, cause: RowshardError) -> None:
        self._stopped.set()
        self._buffer.stop_buffer(cause)
        # The gateway would count a cancelled stream as a failed call.
        if threading.current_thread() is not self._stream_thread:
            self._stream_thread.join(_CLOSE_TIMEOUT)
        call = self._call
        if call is not None:
            call.cancel()

    def _start_thread(self, loop: Callable[[], None]) -> threading.Thread:
        thread = threading.Thread(
            target=self._run_loop, args=[loop], name="rowshard-writer", daemon=True
        )
        thread.start()
        return thread

    def _run_loop(self, loop: Callable[[], None]) -> None:
        try:
            loop()
        except Exception as failure:
            # Otherwise a flush would wait forever.
            self.stop_threads(RowshardError("INTERNAL", repr(failure)))

    def _run_timers(self) -> None:
        while self._buffer.wait_for_writes() and not self._stopped.wait(_TIMER_INTERVAL):
            self._buffer.run_timers()

    def _run_streams(self) -> None:
        while self._buffer.wait_for_writes():
            gateway = self._gateways.get_current()
            try:
                reason = self._run_stream(gateway)
                cause = RowshardError("UNAVAILABLE", f"gateway={gateway.address} {reason}")
                self._buffer.end_stream(cause, is_permanent=False)
            except grpc.RpcError as failure:
                cause = convert_rpc_error(failure, gateway.address)
                self._buffer.end_stream(cause, is_permanent(failure))
            if not self._stopped.is_set():
                self._gateways.report_failure(gateway)
            self._failure_count += 1
            self._stopped.wait(compute_retry_delay(self._failure_count))

    def _run_stream(self, gateway: Gateway) -> str:
        """Returns why the stream has ended, unless it raises an RpcError."""
        stream_number = self._buffer.get_stream_number()
        may_send = threading.Event()
        write = gateway.channel.stream_stream(
            METHOD_PREFIX + "Write", response_deserializer=gateway_pb2.WriteResponse.FromString
        )
        call = self._call = write(self._generate_requests(stream_number, may_send))
        try:
            if self._stopped.is_set():
                return "is no longer needed"
            # A write that is not sent before a refusal of the stream is known to have no effect.
            if any(key == "rowshard-release" for key, _ in call.initial_metadata() or ()):
                may_send.set()
            return self._read_responses(call)
        finally:
            call.cancel()
            if not may_send.is_set():
                self._buffer.invalidate_stream()
                may_send.set()

    def _generate_requests(self, stream_number: int, may_send: threading.Event) -> Iterator[bytes]:
        may_send.wait()
        while (request := self._buffer.take_request(stream_number)) is not None:
            yield request

    def _read_responses(self, responses: Iterator[gateway_pb2.WriteResponse]) -> str:
        for response in responses:
            has_saved, has_timed_out = self._buffer.handle_outcomes(response.outcomes)
            if has_saved:
                self._failure_count = 0
            # The gateway may be cut off from a server that another one reaches.
            if has_timed_out and len(self._gateways) > 1:
                return "has timed out on a write"
        return "has ended the stream"

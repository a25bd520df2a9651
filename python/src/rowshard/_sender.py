"""The threads that move a writer's writes to a gateway."""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future

import grpc

from rowshard._errors import RowshardError, convert_rpc_error
from rowshard._gateways import METHOD_PREFIX, Failover, Gateway, GatewayList
from rowshard._write_buffer import WriteBuffer
from rowshard._write_queue import WriteQueue
from rowshard.gateway.v1 import gateway_pb2

_CLOSE_TIMEOUT = 1.0
_WRITE_PATH = METHOD_PREFIX + "Write"
_RECONNECT_REASON = "is reconnected with the short ping timeout"

# With this option, gRPC starts no thread for a call with one request.
_SINGLE_THREADED_OPTIONS = [("SingleThreadedUnaryStream", 1)]


class Sender:
    """Keeps one Write stream open, and replaces it on the next gateway when it fails."""

    def __init__(
        self,
        gateways: GatewayList,
        buffer: WriteBuffer,
        queue: WriteQueue,
        allows_unkeyed_writes: bool,
    ) -> None:
        self._gateways = gateways
        self._buffer = buffer
        self._queue = queue
        self._metadata = [
            ("rowshard-refuse-throttled", "true"),
            ("rowshard-unkeyed-writes", str(allows_unkeyed_writes).lower()),
        ]
        self._failover = Failover(gateways, buffer.timeout)
        self._call: grpc.Call | None = None
        self._can_start_threads = True
        self._stopped = threading.Event()
        self._stream_thread = _start_thread(self._run_streams)
        self._command_thread = _start_thread(self._run_commands)

    def stop_threads(self, cause: RowshardError) -> None:
        self._queue.request_stop(cause)
        self._command_thread.join(2 * _CLOSE_TIMEOUT)

    def _run_commands(self) -> None:
        self._queue.run_commands()
        self._stopped.set()
        # The gateway would count a cancelled stream as a failed call.
        self._stream_thread.join(_CLOSE_TIMEOUT)
        call = self._call
        if call is not None:
            call.cancel()

    def _run_streams(self) -> None:
        try:
            while self._buffer.wait_for_writes():
                self._run_attempt()
        except Exception as failure:
            # Otherwise a flush would wait forever.
            self._queue.request_stop(RowshardError("INTERNAL", repr(failure)))

    def _run_attempt(self) -> None:
        failure = reason = None
        try:
            if self._can_start_threads:
                gateway = self._failover.select_gateway()
                reason = self._run_stream(gateway)
            else:
                gateway = self._gateways.connect_current(options=_SINGLE_THREADED_OPTIONS)
                reason = self._run_single_requests(gateway)
            cause = RowshardError("UNAVAILABLE", f"gateway={gateway.address} {reason}")
        except grpc.RpcError as error:
            failure, cause = error, convert_rpc_error(error, gateway.address)
        if not self._buffer.is_stopped:
            may_retry = reason == _RECONNECT_REASON or self._failover.record_failure(
                gateway, failure
            )
            self._buffer.end_stream(cause, is_permanent=not may_retry)
            self._stopped.wait(self._failover.compute_delay())

    def _run_stream(self, gateway: Gateway) -> str:
        """Returns why the stream has ended, unless it raises an RpcError."""
        stream_number = self._buffer.get_stream_number()
        release: Future[str | None] = Future()
        write = gateway.channel.stream_stream(_WRITE_PATH)
        requests = self._generate_requests(stream_number, release)
        try:
            call = self._call = write(requests, metadata=self._metadata)
        except RuntimeError:
            # CPython 3.12.0 to 3.12.2 starts no thread after the main one, as in the flush at exit.
            # The channel now has a call that nothing completes, so closing it would block forever.
            self._gateways.discard_channel(gateway)
            self._can_start_threads = False
            self._run_streams()
            threading.Event().wait()  # This frame keeps the garbage collector from closing it.
            raise
        try:
            if self._buffer.is_stopped:
                return "is no longer needed"
            # A write that is not sent before a refusal of the stream is known to have no effect.
            release.set_result(dict(call.initial_metadata() or ()).get("rowshard-release"))
            return self._read_responses(call) or "has ended the stream"
        finally:
            call.cancel()
            if not release.done():
                release.set_result(None)

    def _run_single_requests(self, gateway: Gateway) -> str:
        """Like _run_stream, with one call for each request."""
        stream_number = self._buffer.get_stream_number()
        write = gateway.channel.unary_stream(_WRITE_PATH)
        while (request := self._buffer.take_request(stream_number, has_ages=True)) is not None:
            call = self._call = write(request, metadata=self._metadata)
            try:
                if reason := self._read_responses(call):
                    return reason
            finally:
                call.cancel()
        return "is no longer needed"

    def _generate_requests(
        self, stream_number: int, release: Future[str | None]
    ) -> Iterator[bytes]:
        """Waits for the gateway's release, which is None if it has refused the stream."""
        if (version := release.result()) is None:
            return
        start_time = time.monotonic()
        # Release 0.3.0 refuses the fields that keep an attempt within its key's retention.
        has_ages = version.partition("+")[0] != "0.3.0"
        while (request := self._buffer.take_request(stream_number, has_ages)) is not None:
            if has_ages:
                send_time_millis = int((time.monotonic() - start_time) * 1000)
                request += gateway_pb2.WriteRequest(
                    send_time_millis=send_time_millis
                ).SerializeToString()
            yield request

    def _read_responses(self, encodings: Iterator[bytes]) -> str | None:
        """Returns a reason to leave the gateway, or None at the end of the responses."""
        for response in map(gateway_pb2.WriteResponse.FromString, encodings):
            has_saved, has_timed_out = self._buffer.handle_outcomes(response.outcomes)
            if has_saved and self._failover.record_progress(self._buffer.compute_backlog_age()):
                return _RECONNECT_REASON
            # The gateway may be cut off from a server that another one reaches. A new stream also
            # resets the drift between send_time_millis and the gateway's clock.
            if has_timed_out and (
                len(self._gateways) > 1 or not self._buffer.has_writes_in_flight()
            ):
                return "has timed out on a write"
        return None


def _start_thread(loop: Callable[[], None]) -> threading.Thread:
    thread = threading.Thread(target=loop, name="rowshard-writer", daemon=True)
    thread.start()
    return thread

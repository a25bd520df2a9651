"""A TCP proxy that loses responses, or delays requests beyond their connection's end."""

import math
import socket
import threading
import time
from contextlib import suppress
from typing import Self


class FaultProxy:
    """Forwards a local port to `target_port`, which a test may change for later connections."""

    def __init__(
        self,
        target_port: int,
        response_limit_bytes: int | None = None,
        response_bytes_per_second: float = math.inf,
    ) -> None:
        """Drops the responses beyond `response_limit_bytes` of a connection, and closes it."""
        self.target_port = target_port
        self.dropped_count = 0
        self.held_requests = b""
        self._response_limit_bytes = response_limit_bytes
        self._response_bytes_per_second = response_bytes_per_second
        self._connections: list[tuple[socket.socket, socket.socket]] = []
        self._held_target: socket.socket | None = None
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def hold_requests(self) -> None:
        """Retains the later requests of the latest connection, and keeps its target open."""
        self._held_target = self._connections[-1][1]

    def disconnect_caller(self) -> None:
        _close_socket(self._connections[-1][0])

    def release_requests(self) -> None:
        assert self._held_target is not None
        self._held_target.sendall(self.held_requests)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        for endpoint in [self._listener, *(end for pair in self._connections for end in pair)]:
            _close_socket(endpoint)
            endpoint.close()

    def _accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                caller = self._listener.accept()[0]
                try:
                    target = socket.create_connection(("127.0.0.1", self.target_port))
                except ConnectionError:
                    caller.close()
                    continue
                self._connections.append((caller, target))
                for forward in (self._forward_requests, self._forward_responses):
                    threading.Thread(target=forward, args=(caller, target), daemon=True).start()

    def _forward_requests(self, caller: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            while data := caller.recv(1 << 16):
                if target is self._held_target:
                    self.held_requests += data
                else:
                    target.sendall(data)
        if target is not self._held_target:
            _close_socket(target)

    def _forward_responses(self, caller: socket.socket, target: socket.socket) -> None:
        received_bytes = 0
        with suppress(OSError):
            while data := target.recv(1 << 12):
                received_bytes += len(data)
                if self._response_limit_bytes and received_bytes > self._response_limit_bytes:
                    self.dropped_count += 1
                    break
                caller.sendall(data)
                if delay := len(data) / self._response_bytes_per_second:
                    time.sleep(delay)
        _close_socket(caller)


def _close_socket(endpoint: socket.socket) -> None:
    with suppress(OSError):
        endpoint.shutdown(socket.SHUT_RDWR)

"""The connections to a list of equivalent gateways, and the choice among them."""

import random
import re
import ssl
import weakref
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import grpc

from rowshard._errors import RowshardError, is_permanent
from rowshard._process import check_process, has_inherited_grpc

METHOD_PREFIX = "/rowshard.gateway.v1.Gateway/"

_PING_INTERVAL = 2.0
_PING_TIMEOUT = 5.0
_MAX_PING_TIMEOUT = 3600.0

SILENCE_TIMEOUT = _PING_INTERVAL + _PING_TIMEOUT
"""The seconds after which a gateway that is paused or cut off is abandoned."""

_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    ("grpc.keepalive_time_ms", int(_PING_INTERVAL * 1000)),
    ("grpc.http2.max_pings_without_data", 0),
    # Despite its name, this is the timeout of a connection attempt.
    ("grpc.min_reconnect_backoff_ms", 5_000),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1_000),
]


@dataclass(frozen=True)
class _TlsFiles:
    root_certificates: bytes
    private_key: bytes
    certificate_chain: bytes


@dataclass(frozen=True)
class Gateway:
    index: int
    address: str
    channel: grpc.Channel
    tls_files: _TlsFiles | None


class GatewayList:
    """Uses one gateway until it fails, starting at a random one. Thread-safe, without a lock."""

    def __init__(self, addresses: Sequence[str], tls_directory: Path | None) -> None:
        self._addresses = addresses
        self._tls_directory = tls_directory
        self._tls_files = None if tls_directory is None else _read_tls_files(tls_directory)
        self._index = random.randrange(len(addresses))
        self._gateways: dict[int, Gateway] = {}
        # A replaced channel stays open until its last call releases it.
        self._channels: weakref.WeakValueDictionary[int, grpc.Channel] = (
            weakref.WeakValueDictionary()
        )
        self._is_closed = False

    def __len__(self) -> int:
        return len(self._addresses)

    def get_current(self) -> Gateway:
        """Returns the current gateway with its shared channel."""
        self._check_open()
        index = self._index
        gateway = self._gateways.get(index)
        if gateway is None or gateway.tls_files != self._tls_files:
            gateway = self._gateways[index] = self.connect_current()
        return gateway

    def connect_current(
        self, ping_timeout: float = _PING_TIMEOUT, options: Sequence[tuple[str, int]] = ()
    ) -> Gateway:
        """Returns the current gateway with a new channel."""
        self._check_open()
        index, tls_files = self._index, self._tls_files
        address = self._addresses[index]
        all_options = [
            *_CHANNEL_OPTIONS,
            *options,
            ("grpc.keepalive_timeout_ms", int(ping_timeout * 1000)),
            ("grpc.http2.ping_timeout_ms", int(ping_timeout * 1000)),
        ]
        if tls_files is None:
            channel = grpc.insecure_channel(address, all_options)
        else:
            credentials = grpc.ssl_channel_credentials(**vars(tls_files))
            channel = grpc.secure_channel(address, credentials, all_options)
        self._channels[id(channel)] = channel
        return Gateway(index, address, channel, tls_files)

    def discard_channel(self, gateway: Gateway) -> None:
        """Neither uses nor closes the channel of `gateway` again."""
        self._gateways.pop(gateway.index, None)
        self._channels.pop(id(gateway.channel), None)

    def select_successor(self, gateway: Gateway) -> None:
        """Concurrent calls for one `gateway` skip no other."""
        self._index = (gateway.index + 1) % len(self)

    def reload_tls_files(self, gateway: Gateway) -> bool:
        """Returns whether `gateway` has outdated files. Ignores files that are partly replaced."""
        directory = self._tls_directory
        if directory is not None:
            try:
                files = _read_tls_files(directory)
                if files != self._tls_files:
                    context = ssl.create_default_context(cafile=directory / "ca.crt")
                    context.load_cert_chain(directory / "tls.crt", directory / "tls.key", "")
                    if files == _read_tls_files(directory):
                        self._tls_files = files
            except OSError:
                pass
        return gateway.tls_files != self._tls_files

    def close(self) -> None:
        self._is_closed = True
        if not has_inherited_grpc():
            for reference in self._channels.valuerefs():
                if (channel := reference()) is not None:
                    channel.close()

    def _check_open(self) -> None:
        check_process()
        if self._is_closed:
            raise RowshardError("CLIENT_CLOSED", "the client is closed")


class Failover:
    """Chooses the gateway and the delay for each attempt of one read, or each stream of a writer.

    The answer to a ping queues behind the connection's data, so a slow link looks like a silent
    gateway. After two ping timeouts without progress, an attempt gets its own connection, whose
    pings may take the whole `timeout`. A silent gateway does not accept that connection, but one
    that falls silent later goes unnoticed, so a stream leaves it once the link is fast again.
    """

    def __init__(self, gateways: GatewayList, timeout: float) -> None:
        self._gateways = gateways
        self._slow_ping_timeout = min(max(timeout, _PING_TIMEOUT), _MAX_PING_TIMEOUT)
        self._failure_count = 0
        self._ping_timeout_count = 0
        self._has_own_connection = False

    def select_gateway(self) -> Gateway:
        self._has_own_connection = self._ping_timeout_count >= 2
        if not self._has_own_connection:
            return self._gateways.get_current()
        return self._gateways.connect_current(self._slow_ping_timeout)

    def record_progress(self, latency: float) -> bool:
        """Returns whether the attempt must end, so that the next has the short ping timeout."""
        self._failure_count = self._ping_timeout_count = 0
        return self._has_own_connection and latency < _PING_INTERVAL

    def record_failure(self, gateway: Gateway, failure: grpc.RpcError | None = None) -> bool:
        """Leaves `gateway` and returns True, unless every further attempt would fail too."""
        self._failure_count += 1
        has_new_files = self._gateways.reload_tls_files(gateway)
        if failure is not None:
            if is_permanent(failure) and not has_new_files:
                return False
            if re.search(r"(?i)(ping|keepalive)[ a-z]* timeout", failure.details() or ""):
                self._ping_timeout_count += 1
        self._gateways.select_successor(gateway)
        return True

    def compute_delay(self) -> float:
        return compute_retry_delay(self._failure_count)


def compute_retry_delay(failure_count: int) -> float:
    """Returns seconds, with exponential backoff and full jitter."""
    return random.uniform(0, min(1.0, 0.01 * (1 << min(failure_count, 7))))


def _read_tls_files(directory: Path) -> _TlsFiles:
    return _TlsFiles(
        *((directory / name).read_bytes() for name in ["ca.crt", "tls.key", "tls.crt"])
    )

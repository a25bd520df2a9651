"""The connections to a list of equivalent gateways."""

import random
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import grpc

METHOD_PREFIX = "/rowshard.gateway.v1.Gateway/"

_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    # A gateway that is paused or cut off is abandoned within about 7 s.
    ("grpc.keepalive_time_ms", 2_000),
    ("grpc.keepalive_timeout_ms", 5_000),
    ("grpc.http2.ping_timeout_ms", 5_000),
    ("grpc.http2.max_pings_without_data", 0),
    # Despite its name, this is the timeout of a connection attempt.
    ("grpc.min_reconnect_backoff_ms", 5_000),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1_000),
]


@dataclass(frozen=True)
class Gateway:
    address: str
    channel: grpc.Channel


class GatewayList:
    """Uses one gateway until it fails, starting at a random one. Thread-safe."""

    def __init__(self, addresses: Sequence[str], tls_directory: Path | None) -> None:
        self._gateways = [
            Gateway(address, _create_channel(address, tls_directory)) for address in addresses
        ]
        self._index = random.randrange(len(self._gateways))

    def __len__(self) -> int:
        return len(self._gateways)

    def get_current(self) -> Gateway:
        return self._gateways[self._index]

    def report_failure(self, gateway: Gateway) -> None:
        """Selects the successor of `gateway`, so concurrent reports of it skip no other."""
        self._index = (self._gateways.index(gateway) + 1) % len(self._gateways)

    def close(self) -> None:
        for gateway in self._gateways:
            gateway.channel.close()


def compute_retry_delay(failure_count: int) -> float:
    """Returns seconds, with exponential backoff and full jitter."""
    return random.uniform(0, min(1.0, 0.01 * (1 << min(failure_count, 7))))


def _create_channel(address: str, tls_directory: Path | None) -> grpc.Channel:
    if tls_directory is None:
        return grpc.insecure_channel(address, _CHANNEL_OPTIONS)
    credentials = grpc.ssl_channel_credentials(
        root_certificates=(tls_directory / "ca.crt").read_bytes(),
        private_key=(tls_directory / "tls.key").read_bytes(),
        certificate_chain=(tls_directory / "tls.crt").read_bytes(),
    )
    return grpc.secure_channel(address, credentials, _CHANNEL_OPTIONS)

"""What an outage leaves behind in a writer or a reader, with a fake gateway."""

import itertools
import time
from collections.abc import Iterator

import pytest
from fake_gateway import reject_mutation, save_mutation, start_fake_gateway

import rowshard
from rowshard._gateways import Failover, Gateway
from rowshard.gateway.v1 import gateway_pb2 as api


class KeyedTable:
    """Applies each key once, and omits the outcomes while `is_silent`."""

    def __init__(self) -> None:
        self.is_silent = False
        self.is_applying = True
        self.operations: dict[bytes, str | None] = {}
        self.increment_count = 0

    def handle_mutation(self, mutation: api.Mutation) -> api.Outcome | None:
        key, operation = mutation.idempotency_key, mutation.WhichOneof("operation")
        if self.is_applying and key not in self.operations:
            self.operations[key] = operation
            self.increment_count += operation == "increment"
        if self.is_silent:
            return None
        is_same = self.operations[key] == operation
        return save_mutation(mutation) if is_same else reject_mutation(mutation, "KEY_CONFLICT")


def assert_unknown(writer: rowshard.Writer) -> None:
    with pytest.raises(rowshard.FlushError, match="once or not at all"):
        writer.flush()


def test_unknown_write_is_not_repeated_through_a_gateway_without_ages() -> None:
    table = KeyedTable()
    with (
        start_fake_gateway(table.handle_mutation, "0.3.0") as address,
        rowshard.Client(address, timeout=3) as client,
        client.create_writer() as writer,
    ):
        table.is_silent = True
        writer.increment("table", "row", {"cents": 7})
        assert_unknown(writer)
        table.is_silent = False
        table.operations.clear()
        writer.put("table", "row", {"city": "Oslo"})
    assert table.increment_count == 1


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_replay_counts_an_increment_after_many_unknown_writes(release: str) -> None:
    table = KeyedTable()
    with (
        start_fake_gateway(table.handle_mutation, release) as address,
        rowshard.Client(address, timeout=3) as client,
        client.create_writer(buffer_bytes=10) as writer,
    ):
        writer.put("table", "row", {"city": "Oslo"}, idempotency_key="first").wait_for_result()
        table.is_silent, table.is_applying = True, False
        writer.increment("table", "row", {"cents": 7}, idempotency_key="second")
        assert_unknown(writer)
        table.is_silent, table.is_applying = False, True
        writer.put("table", "row", {"city": "Oslo"}, idempotency_key="first")
        writer.increment("table", "row", {"cents": 7}, idempotency_key="second")
    assert table.increment_count == 1


@pytest.fixture
def selected_gateways(monkeypatch: pytest.MonkeyPatch) -> list[Gateway]:
    """Lists the attempts' gateways. The first attempt follows two ping timeouts."""
    gateways: list[Gateway] = []
    select_gateway = Failover.select_gateway

    def record_selection(failover: Failover) -> Gateway:
        if not gateways:
            failover._ping_timeout_count = 2
        gateways.append(select_gateway(failover))
        return gateways[-1]

    monkeypatch.setattr(Failover, "select_gateway", record_selection)
    return gateways


def generate_idle_batches() -> Iterator[bytes]:
    for _ in range(300):
        yield api.ReadChangesResponse(batch_end=api.BatchEnd()).SerializeToString()
        time.sleep(0.1)


@pytest.mark.parametrize("kind", ["writer", "reader"])
def test_stream_returns_to_the_short_ping_timeout(
    selected_gateways: list[Gateway], kind: str
) -> None:
    with (
        start_fake_gateway(ReadChanges=generate_idle_batches) as address,
        rowshard.Client(address) as client,
    ):
        writer, batches = client.create_writer(), client.read_changes(b"")
        for _ in range(10):
            if kind == "writer":
                writer.delete("table", "row").wait_for_result()
            else:
                next(batches)
        shared = client._gateways.get_current()
        assert [gateway is shared for gateway in selected_gateways] == [False, True]


@pytest.mark.xfail(strict=True, reason="the next gateway's reader starts with the watermark 0")
def test_watermark_stands_still_during_a_delay(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("rowshard._client.SILENCE_TIMEOUT", 0.0)
    call_indexes = itertools.count()

    def generate_batches() -> Iterator[bytes]:
        watermark_millis = 1000 if next(call_indexes) == 0 else 0
        end = api.BatchEnd(watermark_millis=watermark_millis, delay_reason="no answer")
        return itertools.repeat(api.ReadChangesResponse(batch_end=end).SerializeToString(), 10)

    with (
        start_fake_gateway(ReadChanges=generate_batches) as address,
        rowshard.Client([address, address]) as client,
    ):
        batches = itertools.islice(client.read_changes(b""), 5)
        assert [batch.watermark_millis for batch in batches] == [1000] * 5

"""Change streams through a gateway."""

import signal
import time
from collections import defaultdict
from collections.abc import Iterator

import pytest
from processes import Cluster, Gateway, start_gateway, wait_until
from proxy import FaultProxy

import rowshard


@pytest.fixture
def table(cluster: Cluster, table: str) -> str:
    cluster.run_command("stream", "enable", table)
    return table


def read_until_current(batches: Iterator[rowshard.ChangeBatch]) -> list[rowshard.Change]:
    now_millis = time.time() * 1000
    changes: list[rowshard.Change] = []
    for batch in batches:
        changes += batch.changes
        if batch.watermark_millis > now_millis:
            break
        assert time.time() * 1000 < now_millis + 120_000, batch.delay_reason
    return changes


def test_changes_describe_each_write(client: rowshard.Client, table: str) -> None:
    cursor = client.create_change_cursor(table, "LATEST")
    with client.create_writer() as writer:
        writer.put(table, "a", {"city": "Bern"})
        writer.increment(table, "a", {"cents": 7})
        writer.delete(table, "a", ["city"])
        writer.delete(table, "a")

    changes = read_until_current(client.read_changes(cursor))

    assert [[(cell.type, cell.column, cell.value) for cell in c.cells] for c in changes] == [
        [("VALUE", b"city", b"Bern")],
        [("VALUE", b"cents", (7).to_bytes(8, "big"))],
        [("DELETION", b"city", b"")],
        [],
    ]
    assert [change.deletes_row for change in changes] == [False, False, False, True]
    assert {(change.type, change.row_key) for change in changes} == {("MUTATION", b"a")}


def test_each_change_arrives_once_and_in_order_through_failed_calls(
    cluster: Cluster, gateway: Gateway, client: rowshard.Client, table: str
) -> None:
    cursor = client.create_change_cursor(table, "EARLIEST")
    values: dict[bytes, list[int]] = defaultdict(list)
    with (
        start_gateway(cluster) as killed,
        FaultProxy(killed.port, response_limit_bytes=700_000) as proxy,
        rowshard.Client(proxy.address) as consumer,
        client.create_writer() as writer,
    ):
        batches = consumer.read_changes(cursor)
        for round_index in range(12):
            if round_index == 6:
                proxy.target_port = gateway.port
                killed.process.kill()
            # A round exceeds one response, so some calls fail within a batch.
            for index in range(3000):
                writer.increment(table, b"%d" % (index % 10) * 50, {"count": 1})
            writer.flush()
            for change in read_until_current(batches):
                values[change.row_key].append(int.from_bytes(change.cells[0].value, "big"))

    assert list(values.values()) == [list(range(1, 3601))] * 10
    assert proxy.dropped_count >= 2


def test_consumers_divide_a_full_copy(client: rowshard.Client, table: str) -> None:
    with client.create_writer() as writer:
        for key in "147":
            writer.put(table, key, {"value": key})
    cursor = client.create_change_cursor(table, "FULL_COPY")

    parts = client.repartition_change_cursors([cursor], 3)
    (merged,) = client.repartition_change_cursors(parts, 1)

    copies = [read_until_current(client.read_changes(part)) for part in parts]
    assert [[(c.type, c.row_key) for c in copy] for copy in copies] == [
        [("STATE", key)] for key in (b"1", b"4", b"7")
    ]
    assert len(read_until_current(client.read_changes(merged))) == 3


def test_gap_fails_or_resynchronizes(cluster: Cluster, client: rowshard.Client, table: str) -> None:
    cursor = client.create_change_cursor(table, "LATEST")
    with client.create_writer() as writer:
        writer.put(table, "1", {"value": "kept"})
    cluster.run_command("table", "purge", table)

    with pytest.raises(rowshard.RowshardError, match="CURSOR_EXPIRED"):
        read_until_current(client.read_changes(cursor))
    changes = read_until_current(client.read_changes(cursor, resync=True))
    assert changes[0].type == "RESET"
    assert [change.row_key for change in changes if change.type == "STATE"] == [b"1"]


def test_invalid_argument_names_its_cause(client: rowshard.Client, table: str) -> None:
    cursor = client.create_change_cursor(table, "LATEST")

    with pytest.raises(rowshard.RowshardError, match=r"INVALID_ARGUMENT.*cursor"):
        next(client.read_changes(cursor[:-1]))
    for cursors, consumer_count in [([], 1), ([cursor, cursor], 1), ([cursor], 0)]:
        with pytest.raises(rowshard.RowshardError, match="INVALID_ARGUMENT"):
            client.repartition_change_cursors(cursors, consumer_count)


def test_abandoned_call_is_released_and_open_call_ends_at_a_stop(
    cluster: Cluster, table: str
) -> None:
    with start_gateway(cluster) as gateway, rowshard.Client(gateway.address, timeout=5) as client:
        cursor = client.create_change_cursor(table, "LATEST")
        next(client.read_changes(cursor))
        wait_until(lambda: gateway.fetch_metric("rowshard_gateway_open_calls") == 0)

        batches = client.read_changes(cursor)
        next(batches)
        gateway.process.send_signal(signal.SIGTERM)
        with pytest.raises(rowshard.RowshardError, match="TIMEOUT"):
            list(batches)

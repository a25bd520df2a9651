"""The Python package against a healthy cluster."""

import subprocess
import sys
import time

import pytest
from processes import Gateway, wait_until

import rowshard


def test_mutations_and_reads(client: rowshard.Client, table: str) -> None:
    now_millis = int(time.time() * 1000)
    with client.create_writer() as writer:
        writer.put(table, "1", {"city": "Zürich", "old": b"\xff"}, timestamp_millis=now_millis)
        writer.put(table, "1", {"city": "Bern"}, timestamp_millis=now_millis - 1)
        writer.delete(table, "1", ["old"])
        writer.append(table, "4", {"log": "a"})
        writer.append(table, "4", {"log": "b"})
        counted = writer.increment(table, "7", {"cents": -(2**63), "trips": 1})
        writer.put(table, "8", {"city": "Basel"})
        writer.delete(table, "8")

    assert counted.wait_for_result().counters == {b"cents": -(2**63), b"trips": 1}
    assert client.get(table, "1") == rowshard.Row(
        b"1", {b"city": "Zürich".encode()}, {b"city": now_millis}
    )
    assert client.get(table, "8") is None
    assert client.get(table, "1", end_time_millis=now_millis) is None
    assert client.get(table, "1", start_time_millis=now_millis + 1) is None
    assert [row.cells for row in client.scan(table, "2", "7")] == [{b"log": b"ab"}]
    selected = client.scan(table, columns=["trips"], keys_only=True)
    assert [row.cells for row in selected] == [{b"trips": b""}]
    assert list(client.scan(table, row_limit=0)) == []
    ranges = client.list_ranges(table)
    assert [(entry.start_key, entry.end_key) for entry in ranges] == [
        (b"", b"3"),
        (b"3", b"6"),
        (b"6", b""),
    ]


def test_each_comparison(client: rowshard.Client, table: str) -> None:
    expected = {
        "ABSENT": [False, False, False],
        "PRESENT": [True, True, True],
        "EQUAL": [False, True, False],
        "NOT_EQUAL": [True, False, True],
        "LESS": [False, False, True],
        "LESS_OR_EQUAL": [False, True, True],
        "GREATER": [True, False, False],
        "GREATER_OR_EQUAL": [True, True, False],
    }
    writer = client.create_writer()
    writer.put(table, "row", {"cell": "b"})

    def evaluate_condition(operator: str, value: str) -> bool:
        condition = rowshard.Condition("cell", operator, value)  # type: ignore[arg-type]
        write = writer.increment(table, "row", {"count": 1}, condition=condition)
        return write.wait_for_result().is_applied

    assert {
        operator: [evaluate_condition(operator, value) for value in "abc"] for operator in expected
    } == expected


def test_largest_cell(client: rowshard.Client, table: str) -> None:
    value = bytes(range(256)) * (10 << 12)
    with client.create_writer() as writer:
        for key in "147":
            writer.put(table, key, {"value": value})
    assert [row.get_value("value") == value for row in client.scan(table)] == [True] * 3


def test_own_key_deduplicates_another_writer(client: rowshard.Client, table: str) -> None:
    first, second = client.create_writer(), client.create_writer()
    first.increment(table, "row", {"cents": 7}, idempotency_key="event-1").wait_for_result()
    replay = second.increment(table, "row", {"cents": 7}, idempotency_key="event-1")
    assert replay.wait_for_result() == rowshard.WriteResult(True, True, {b"cents": 7})

    second.increment(table, "row", {"cents": 8}, idempotency_key="event-1")
    second.increment(table, "row", {"cents": 9}, idempotency_key="old", event_time_millis=1)
    with pytest.raises(rowshard.FlushError) as report:
        second.flush()
    assert {failure.code for failure in report.value.failures} == {"KEY_CONFLICT", "KEY_EXPIRED"}


def test_invalid_writes_fail_alone_and_are_reported_once(
    client: rowshard.Client, table: str
) -> None:
    writer = client.create_writer()
    writer.put("absent", "row", {"column": "value"})
    writer.put(table, bytes(5000), {"column": "value"})
    writer.put(table, "row", {"column": "value"})
    writer.increment(table, "row", {"column": 1})
    writer.append(table, "row", {"column": "s"})
    with pytest.raises(rowshard.FlushError) as report:
        writer.flush()
    writer.flush()

    assert sorted((failure.code, failure.status.name) for failure in report.value.failures) == [
        ("INVALID_ARGUMENT", "NOT_APPLIED"),
        ("INVALID_ARGUMENT", "NOT_APPLIED"),
        ("TABLE_NOT_FOUND", "NOT_APPLIED"),
    ]
    assert [row.cells for row in client.scan(table)] == [{b"column": b"values"}]
    with pytest.raises(rowshard.RowshardError, match=r"^TABLE_NOT_FOUND.*absent"):
        client.get("absent", "row")


def test_oversized_table_name_gets_a_short_permanent_error(client: rowshard.Client) -> None:
    name = "\u4e2d" * 100_000
    with pytest.raises(rowshard.RowshardError, match=r"^TABLE_NOT_FOUND.*does not exist$"):
        client.get(name, "row")
    writer = client.create_writer()
    writer.delete(name, "row")
    with pytest.raises(rowshard.FlushError, match="TABLE_NOT_FOUND") as report:
        writer.flush()
    assert len(report.value.failures[0].message) < 1000


def test_invalid_arguments_raise_at_once(client: rowshard.Client) -> None:
    writer = client.create_writer()
    with pytest.raises(ValueError, match="columns is empty"):
        writer.delete("table", "row", [])
    with pytest.raises(TypeError, match="not one column"):
        writer.delete("table", "row", "city")
    with pytest.raises(ValueError, match="idempotency_key is empty"):
        writer.increment("table", "row", {"cents": 1}, idempotency_key="")
    with pytest.raises(TypeError, match="NoneType"):
        writer.increment("table", "row", {"cents": None})  # type: ignore[dict-item]
    with pytest.raises(ValueError, match="exceeds the limit"):
        writer.put("table", "row", {"value": bytes(17 << 20)})
    writer.close()
    with pytest.raises(rowshard.RowshardError, match="CLIENT_CLOSED"):
        writer.delete("table", "row")


def test_closing_the_client_reports_its_writers_failures(gateway: Gateway) -> None:
    client = rowshard.Client(gateway.address)
    for _ in range(2):
        client.create_writer().delete("absent", "row")
    with pytest.raises(rowshard.FlushError, match="failure_count=2"):
        client.close()


def test_exit_flushes_an_open_writer(gateway: Gateway, client: rowshard.Client, table: str) -> None:
    program = f"""
import rowshard
rowshard.Client("{gateway.address}").create_writer().put("{table}", "row", {{"column": "value"}})
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=60)
    assert client.get(table, "row") is not None


def test_closing_a_writer_ends_its_stream_normally(
    gateway: Gateway, client: rowshard.Client, table: str
) -> None:
    metric = 'rowshard_gateway_calls_total{method="Write",status="OK"}'
    earlier_count = gateway.fetch_metric(metric)
    with client.create_writer() as writer:
        writer.delete(table, "row")
    wait_until(lambda: gateway.fetch_metric(metric) > earlier_count)

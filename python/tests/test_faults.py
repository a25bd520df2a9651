"""Exactly-once effects and row order while connections, gateways and servers fail."""

import random
import signal
import time
from collections import Counter, defaultdict

import pytest
from processes import Cluster, Gateway, find_free_port, start_gateway, wait_until
from proxy import FaultProxy

import rowshard

SAVED_ROWS = "rowshard_client_rows_saved"


def test_increments_count_exactly_through_dropped_replies_and_a_kill(
    cluster: Cluster, gateway: Gateway, client: rowshard.Client, table: str
) -> None:
    generator = random.Random(1)
    expected_totals: Counter[bytes] = Counter()
    writes: list[rowshard.PendingWrite] = []
    with (
        start_gateway(cluster) as killed,
        FaultProxy(killed.port, response_limit_bytes=100_000) as proxy,
        rowshard.Client(proxy.address) as source,
    ):
        writer = source.create_writer(buffer_bytes=2 << 20)
        for index in range(100_000):
            if index == 50_000:
                assert not writes[-1].is_done()
                proxy.target_port = gateway.port
                killed.process.kill()
            row_key = b"%d" % (generator.paretovariate(0.5) % 1000)
            delta = generator.randint(1, 1000)
            expected_totals[row_key] += delta
            writes.append(writer.increment(table, row_key, {"cents": delta}))
        writer.flush()

    assert {row.key: row.get_counter("cents") for row in client.scan(table)} == expected_totals
    assert proxy.dropped_count >= 10
    assert sum(write.wait_for_result().is_duplicate for write in writes) >= 1000


def test_each_row_keeps_its_order_through_dropped_replies_and_a_pause(
    cluster: Cluster, gateway: Gateway, client: rowshard.Client, table: str
) -> None:
    generator = random.Random(2)
    expected_values: dict[bytes, bytes] = defaultdict(bytes)
    with (
        start_gateway(cluster) as paused,
        FaultProxy(paused.port, response_limit_bytes=10_000) as proxy,
        rowshard.Client(proxy.address) as source,
    ):
        writer = source.create_writer(buffer_bytes=1 << 20)
        for index in range(20_000):
            if index == 10_000:
                proxy.target_port = gateway.port
                paused.process.send_signal(signal.SIGSTOP)
            elif index == 15_000:
                paused.process.send_signal(signal.SIGCONT)
            row_key, value = b"%d" % generator.randrange(500), b"%d," % index
            choice = generator.random()
            if choice < 0.02:
                writer.delete(table, row_key)
                expected_values.pop(row_key, None)
            elif choice < 0.05:
                writer.put(table, row_key, {"log": value})
                expected_values[row_key] = value
            else:
                writer.append(table, row_key, {"log": value})
                expected_values[row_key] += value
        writer.flush()

    assert {row.key: row.get_value("log") for row in client.scan(table)} == expected_values
    assert proxy.dropped_count >= 10


@pytest.mark.parametrize(("deduplicate_puts", "expected"), [(True, b"second"), (False, b"first")])
def test_delayed_put_overwrites_a_later_one_only_without_a_key(
    gateway: Gateway, client: rowshard.Client, table: str, deduplicate_puts: bool, expected: bytes
) -> None:
    with FaultProxy(gateway.port) as proxy, rowshard.Client(proxy.address) as source:
        writer = source.create_writer(deduplicate_puts=deduplicate_puts)
        writer.put(table, "other", {"state": "open"}).wait_for_result()
        proxy.hold_requests()
        writer.put(table, "row", {"state": "first"})
        wait_until(lambda: b"first" in proxy.held_requests)
        proxy.disconnect_caller()
        writer.put(table, "row", {"state": "second"})
        writer.flush()

        saved_count = gateway.fetch_metric(SAVED_ROWS)
        proxy.release_requests()
        wait_until(lambda: gateway.fetch_metric(SAVED_ROWS) > saved_count)

    assert [row.get_value("state") for row in client.scan(table, "row")] == [expected]


def test_retry_after_the_key_retention_is_refused(
    cluster: Cluster, gateway: Gateway, client: rowshard.Client, table: str
) -> None:
    """The gateway has cached the earlier retention."""
    with FaultProxy(gateway.port) as proxy, rowshard.Client(proxy.address) as source:
        writer = source.create_writer()
        writer.put(table, "other", {"state": "open"}).wait_for_result()
        cluster.run_command("table", "alter", table, "--idempotency-key-retention=4s", "--yes")
        proxy.hold_requests()
        proxy.target_port = find_free_port()
        writer.increment(table, "row", {"cents": 7})
        wait_until(lambda: b"cents" in proxy.held_requests)
        proxy.disconnect_caller()
        proxy.release_requests()
        wait_until(lambda: client.get(table, "row"))
        time.sleep(6)
        proxy.target_port = gateway.port
        with pytest.raises(rowshard.FlushError, match=r"KEY_EXPIRED.*once or not at all"):
            writer.flush()

    assert [row.get_counter("cents") for row in client.scan(table, "row")] == [7]


@pytest.mark.parametrize("change", ["raised_retention", "new_table"])
def test_unknown_write_is_not_repeated_after_its_key_is_lost(
    cluster: Cluster, gateway: Gateway, client: rowshard.Client, table: str, change: str
) -> None:
    if change == "raised_retention":
        cluster.run_command("table", "alter", table, "--idempotency-key-retention=6s", "--yes")
    with FaultProxy(gateway.port) as proxy, rowshard.Client(proxy.address, timeout=8) as source:
        writer = source.create_writer()
        writer.put(table, "other", {"state": "open"}).wait_for_result()
        proxy.hold_requests()
        proxy.target_port = find_free_port()
        writer.increment(table, "row", {"cents": 7})
        wait_until(lambda: b"cents" in proxy.held_requests)
        proxy.disconnect_caller()
        proxy.release_requests()
        wait_until(lambda: client.get(table, "row"))
        with pytest.raises(rowshard.FlushError, match="once or not at all"):
            writer.flush()
        if change == "raised_retention":
            cluster.run_command("table", "alter", table, "--idempotency-key-retention=24h", "--yes")
        else:
            cluster.run_command("table", "drop", table, "--yes")
            cluster.run_command("table", "create", table)
        proxy.target_port = gateway.port
        writer.increment(table, "row", {"cents": 100}, condition=rowshard.Condition("x", "ABSENT"))
        writer.close()

    expected_cents = 107 if change == "raised_retention" else 100
    assert [row.get_counter("cents") for row in client.scan(table, "row")] == [expected_cents]


def test_attempt_that_is_delayed_beyond_the_key_retention_has_no_effect(
    cluster: Cluster, client: rowshard.Client, table: str
) -> None:
    """The gateway has cached the earlier retention."""
    with (
        start_gateway(cluster) as gateway,
        FaultProxy(gateway.port) as proxy,
        rowshard.Client(proxy.address) as source,
    ):
        assert source.get(table, "row") is None  # A gateway's first call is slow.
        writer = source.create_writer()
        writer.put(table, "other", {"state": "open"}).wait_for_result()
        proxy.hold_requests()
        writer.increment(table, "row", {"cents": 7})
        wait_until(lambda: b"cents" in proxy.held_requests)
        proxy.disconnect_caller()
        writer.flush()
        cluster.run_command("table", "alter", table, "--idempotency-key-retention=10s", "--yes")
        time.sleep(12)
        proxy.release_requests()
        time.sleep(1)

    assert [row.get_counter("cents") for row in client.scan(table, "row")] == [7]


def test_retried_condition_reports_its_first_evaluation(gateway: Gateway, table: str) -> None:
    with (
        FaultProxy(gateway.port, response_limit_bytes=5_000) as proxy,
        rowshard.Client(proxy.address) as source,
    ):
        writer = source.create_writer(buffer_bytes=100_000)
        is_unowned = rowshard.Condition("owner", "ABSENT")
        writes = [
            writer.put(table, str(job), {"owner": owner}, condition=is_unowned)
            for job in range(2_000)
            for owner in ("first", "second")
        ]
        results = [write.wait_for_result() for write in writes]

    assert [result.is_applied for result in results] == [True, False] * 2_000
    assert any(result.is_duplicate for result in results[::2])


@pytest.mark.parametrize("reverse", [False, True])
def test_scan_continues_after_dropped_connections(
    gateway: Gateway, client: rowshard.Client, table: str, reverse: bool
) -> None:
    keys = sorted((b"%d" % index for index in range(5_000)), reverse=reverse)
    with client.create_writer() as writer:
        for key in keys:
            writer.put(table, key, {"value": bytes(1000)})
    with (
        FaultProxy(gateway.port, response_limit_bytes=1 << 20) as proxy,
        rowshard.Client(proxy.address) as source,
    ):
        rows = source.scan(table, reverse=reverse, row_limit=4_500)
        assert [row.key for row in rows] == keys[:4_500]
    assert proxy.dropped_count >= 3


def test_writer_skips_a_dead_gateway_and_a_stopping_one(
    cluster: Cluster, gateway: Gateway, client: rowshard.Client, table: str
) -> None:
    with (
        start_gateway(cluster) as stopping,
        FaultProxy(stopping.port) as proxy,
        rowshard.Client([f"127.0.0.1:{find_free_port()}", proxy.address]) as source,
    ):
        writer = source.create_writer(buffer_bytes=1 << 20)
        writes = []
        for index in range(20_000):
            if index == 5_000:
                proxy.target_port = gateway.port
                stopping.process.terminate()
            writes.append(writer.increment(table, "row", {"count": 1}))
        results = [write.wait_for_result() for write in writes]
        stopping.process.wait(30)

    assert sorted(result.counters[b"count"] for result in results) == list(range(1, 20_001))
    assert not any(result.is_duplicate for result in results), "a clean stop answers all writes"


def test_write_that_reached_no_gateway_is_not_applied() -> None:
    with rowshard.Client(f"127.0.0.1:{find_free_port()}", timeout=0.3) as source:
        writer = source.create_writer()
        for _ in range(100):
            writer.put("table", "row", {"column": "value"})
        with pytest.raises(rowshard.FlushError, match="Connection refused") as report:
            writer.flush()
        with pytest.raises(rowshard.RowshardError, match="TIMEOUT"):
            source.get("table", "row")

    assert report.value.failure_count == 100
    assert {failure.status for failure in report.value.failures} == {
        rowshard.WriteStatus.NOT_APPLIED
    }


def test_unknown_write_is_settled_by_repeating_its_key(
    cluster: Cluster, gateway: Gateway, client: rowshard.Client, table: str
) -> None:
    with rowshard.Client(gateway.address, timeout=2) as source, cluster.pause_servers():
        writer = source.create_writer()
        writer.increment(table, "row", {"cents": 7})
        writer.delete(table, "row")
        with pytest.raises(rowshard.FlushError) as report:
            writer.flush()
    unknown, later = report.value.failures
    assert unknown.status == rowshard.WriteStatus.UNKNOWN
    assert later.status == rowshard.WriteStatus.NOT_APPLIED

    repeated = client.create_writer().increment(
        table, "row", {"cents": 7}, idempotency_key=unknown.idempotency_key
    )
    assert repeated.wait_for_result().counters == {b"cents": 7}
    assert [row.get_counter("cents") for row in client.scan(table)] == [7]


def test_writer_retries_the_gateways_own_timeouts(
    cluster: Cluster, client: rowshard.Client, table: str
) -> None:
    with (
        start_gateway(cluster, "--timeout=1s") as short_timeout,
        rowshard.Client(short_timeout.address) as source,
    ):
        writer = source.create_writer()
        writer.append(table, "row", {"log": "a"}).wait_for_result()
        with cluster.pause_servers():
            for suffix in "bcd":
                writer.append(table, "row", {"log": suffix})
            wait_until(lambda: short_timeout.fetch_metric("rowshard_client_rows_unknown") > 0)

    assert [row.get_value("log") for row in client.scan(table)] == [b"abcd"]

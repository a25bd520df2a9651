"""A call's deadline or cancellation ends its work, in the gateway and in Python."""

import math
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import grpc
import pytest
from fake_gateway import start_fake_gateway
from google.protobuf.message import Message
from processes import Cluster, Gateway, start_gateway, wait_until
from proxy import FaultProxy

import rowshard
from rowshard.gateway.v1 import gateway_pb2 as api


def list_reads(client: rowshard.Client, table: str, cursor: bytes) -> list[Callable[[], object]]:
    return [
        lambda: client.get(table, "row"),
        lambda: list(client.scan(table)),
        lambda: client.list_ranges(table),
        lambda: client.create_change_cursor(table, "LATEST"),
        lambda: client.repartition_change_cursors([cursor], 2),
    ]


@pytest.fixture
def cursor(cluster: Cluster, client: rowshard.Client, table: str) -> bytes:
    cluster.run_command("stream", "enable", table)
    return client.create_change_cursor(table, "FULL_COPY")


def test_cancelled_calls_release_their_slots(cluster: Cluster, table: str, cursor: bytes) -> None:
    """The writes exceed the client's buffer and the memory budget, so they block in both."""
    put = api.Put(cells=[api.Cell(column=b"value", value=bytes(1 << 20))])
    mutation = api.Mutation(table=table, row_key=b"row", idempotency_key=b"key", put=put)
    requests: dict[str, Message] = {
        "Get": api.GetRequest(table=table, row_key=b"row"),
        "Scan": api.ScanRequest(table=table),
        "ListRanges": api.ListRangesRequest(table=table),
        "CreateChangeCursor": api.CreateChangeCursorRequest(table=table, start="LATEST"),
        "RepartitionChangeCursors": api.RepartitionChangeCursorsRequest(
            cursors=[cursor], consumer_count=2
        ),
        "ReadChanges": api.ReadChangesRequest(cursor=cursor),
        "Write": api.WriteRequest(mutations=[mutation] * 8),
    }

    def run_calls(channel: grpc.Channel, seed: int) -> None:
        generator = random.Random(seed)
        for name in generator.sample(list(requests), len(requests)):
            delay = generator.random() ** 2
            has_deadline = generator.random() < 0.5
            method = channel.stream_stream(f"/rowshard.gateway.v1.Gateway/{name}")
            encodings = [requests[name].SerializeToString()] * (3 if name == "Write" else 1)
            call = method(iter(encodings), timeout=delay if has_deadline else None)
            if not has_deadline:
                time.sleep(delay)
                call.cancel()
            with suppress(grpc.RpcError):
                list(call)

    with (
        start_gateway(cluster, "--timeout=10min", java_options="-Xmx400m") as gateway,
        grpc.insecure_channel(gateway.address) as channel,
    ):
        with rowshard.Client(gateway.address) as client:
            assert client.get(table, "row") is None
        with cluster.pause_servers(), ThreadPoolExecutor(12) as pool:
            list(pool.map(run_calls, [channel] * 12, range(12)))
            wait_until(lambda: gateway.fetch_metric("rowshard_gateway_open_calls") == 0, 10)
        wait_until(lambda: gateway.fetch_metric("rowshard_gateway_reserved_bytes") == 0)


def test_each_read_ends_at_the_clients_timeout(
    cluster: Cluster, gateway: Gateway, table: str, cursor: bytes
) -> None:
    with rowshard.Client(gateway.address, timeout=0.2) as client, cluster.pause_servers():
        for read in list_reads(client, table, cursor):
            start_time = time.monotonic()
            with pytest.raises(rowshard.RowshardError, match=r"^TIMEOUT"):
                read()
            assert time.monotonic() - start_time < 10
    wait_until(lambda: all(thread.name != "rowshard-read" for thread in threading.enumerate()))


@pytest.mark.parametrize("timeout", [math.inf, 1e10, 10**400, 1e-9], ids=lambda t: f"{t!s:.8}")
def test_each_call_ends_with_an_extreme_timeout(
    gateway: Gateway, table: str, cursor: bytes, timeout: float
) -> None:
    client = rowshard.Client(gateway.address, timeout=timeout)
    writer = client.create_writer()
    calls = [
        *list_reads(client, table, cursor),
        lambda: next(client.read_changes(cursor)),
        lambda: writer.delete(table, "row"),
        client.close,
    ]
    codes = []

    def run_calls() -> None:
        for call in calls:
            try:
                call()
                codes.append("OK")
            except rowshard.RowshardError as failure:
                codes.append(failure.code)

    thread = threading.Thread(target=run_calls, daemon=True)
    thread.start()
    thread.join(60)
    assert len(codes) == len(calls)
    assert set(codes) <= ({"OK"} if timeout > 1 else {"OK", "TIMEOUT", "WRITES_FAILED"})


def test_selective_scan_reports_its_progress_only_on_request(gateway: Gateway, table: str) -> None:
    def list_resume_keys(reverse: bool, header: str) -> list[bytes]:
        request = api.ScanRequest(table=table, reverse=reverse).SerializeToString()
        with grpc.insecure_channel(gateway.address) as channel:
            scan = channel.unary_stream("/rowshard.gateway.v1.Gateway/Scan")
            encodings = scan(request, metadata=[("rowshard-scan-progress", header)])
            return [api.ScanResponse.FromString(encoding).resume_key for encoding in encodings]

    assert list_resume_keys(False, "true") == [b"3", b"6"]
    assert list_resume_keys(True, "true") == [b"6", b"3"]
    assert list_resume_keys(False, "false") == []


def test_scans_timeout_excludes_progress_and_the_callers_pauses() -> None:
    def generate_responses() -> Iterator[bytes]:
        yield api.ScanResponse(rows=[api.Row(key=b"a")]).SerializeToString()
        for _ in range(50):
            time.sleep(0.1)
            yield api.ScanResponse(resume_key=b"b").SerializeToString()
        yield api.ScanResponse(rows=[api.Row(key=b"c")]).SerializeToString()

    with (
        start_fake_gateway(Scan=generate_responses) as address,
        rowshard.Client(address, timeout=2) as client,
    ):
        rows = client.scan("table")
        assert next(rows).key == b"a"
        time.sleep(2.5)
        assert [row.key for row in rows] == [b"c"]


def test_reader_times_out_only_after_the_interval_of_empty_batches(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("rowshard._client._IDLE_BATCH_INTERVAL", 5.0)
    is_finished = threading.Event()

    def generate_batches() -> Iterator[bytes]:
        time.sleep(0.5)
        yield api.ReadChangesResponse(batch_end=api.BatchEnd(cursor=b"next")).SerializeToString()
        is_finished.wait(30)

    with (
        start_fake_gateway(ReadChanges=generate_batches) as address,
        rowshard.Client(address, timeout=0.1) as client,
    ):
        batches = client.read_changes(b"")
        assert next(batches).cursor == b"next"
        with pytest.raises(rowshard.RowshardError, match=r"^TIMEOUT"):
            next(batches)
        is_finished.set()


def test_reader_leaves_a_gateway_that_reports_a_lasting_delay() -> None:
    call_count = 0

    def generate_batches() -> Iterator[bytes]:
        nonlocal call_count
        call_count += 1
        end = api.BatchEnd(delay_reason="a server has not answered" if call_count == 1 else "")
        for _ in range(300):
            yield api.ReadChangesResponse(batch_end=end).SerializeToString()
            time.sleep(0.1)

    with (
        start_fake_gateway(ReadChanges=generate_batches) as first,
        start_fake_gateway(ReadChanges=generate_batches) as second,
        rowshard.Client([first, second]) as client,
    ):
        assert any(batch.delay_reason is None for batch in client.read_changes(b""))


def test_writer_with_a_short_timeout_leaves_a_gateway_that_times_out() -> None:
    is_reachable = threading.Event()

    def time_out(mutation: api.Mutation) -> api.Outcome:
        time.sleep(0.5)
        return api.Outcome(id=mutation.id, status="UNKNOWN", error_code="TIMEOUT", retryable=True)

    def record_call(mutation: api.Mutation) -> api.Outcome:
        is_reachable.set()
        return time_out(mutation)

    for reverse in (False, True):
        is_reachable.clear()
        with start_fake_gateway(time_out) as first, start_fake_gateway(record_call) as second:
            random.seed(1)  # The client starts at the same index in both orders.
            addresses = [second, first] if reverse else [first, second]
            with rowshard.Client(addresses, timeout=0.2) as client:
                writer = client.create_writer()
                for index in range(50):
                    if not is_reachable.is_set():
                        writer.delete("table", str(index))
                        with suppress(rowshard.FlushError):
                            writer.flush()
        assert is_reachable.is_set()


def test_large_row_arrives_through_a_slow_link(
    gateway: Gateway, client: rowshard.Client, table: str
) -> None:
    """The row takes 10 s, and the answer to a ping waits behind it."""
    with client.create_writer() as writer:
        writer.put(table, "row", {"value": bytes(200_000)})
    with (
        FaultProxy(gateway.port, response_bytes_per_second=20_000) as proxy,
        rowshard.Client(proxy.address, timeout=60) as remote,
    ):
        assert remote.get(table, "row") is not None

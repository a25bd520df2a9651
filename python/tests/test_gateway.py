"""The gateway as other gRPC clients see it, and its limits."""

import json
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest
from google.protobuf import descriptor_pb2
from grpc_tools import protoc
from processes import LAUNCHER, ROOT_DIRECTORY, Cluster, Gateway, start_gateway, wait_until

import rowshard
from rowshard.gateway.v1 import gateway_pb2 as api


def start_write(
    channel: grpc.Channel, requests: Iterable[api.WriteRequest], timeout: float | None = None
) -> grpc.Call:
    method = channel.stream_stream(
        "/rowshard.gateway.v1.Gateway/Write",
        api.WriteRequest.SerializeToString,
        api.WriteResponse.FromString,
    )
    return method(iter(requests), timeout=timeout)


def write_requests(gateway: Gateway, requests: Iterable[api.WriteRequest]) -> list[api.Outcome]:
    with grpc.insecure_channel(gateway.address) as channel:
        responses = start_write(channel, requests)
        return [outcome for response in responses for outcome in response.outcomes]


def create_put(table: str, row_key: bytes, value: bytes) -> api.Mutation:
    put = api.Put(cells=[api.Cell(column=b"value", value=value)])
    return api.Mutation(table=table, row_key=row_key, put=put, idempotency_key=b"key")


def run_grpcurl(*arguments: str) -> str:
    return subprocess.check_output(["grpcurl", "-plaintext", *arguments], text=True, timeout=60)


def test_generated_messages_match_the_proto_file(tmp_path: Path) -> None:
    output_file = tmp_path / "descriptors"
    proto_path = ROOT_DIRECTORY / "gateway/src/main/proto"
    protoc.main(["", f"-I{proto_path}", f"-o{output_file}", api.DESCRIPTOR.name])
    (expected,) = descriptor_pb2.FileDescriptorSet.FromString(output_file.read_bytes()).file
    for message in expected.message_type:
        for field in message.field:
            field.ClearField("json_name")
    actual = descriptor_pb2.FileDescriptorProto.FromString(api.DESCRIPTOR.serialized_pb)
    assert actual == expected, "run python/generate"


def test_mutations_that_are_unsafe_to_retry_need_a_key(
    gateway: Gateway, client: rowshard.Client, table: str
) -> None:
    cells = [api.Cell(column=b"column", value=b"value")]
    is_absent = api.Condition(column=b"column", operator=api.Condition.ABSENT)
    increment = api.Increment(deltas=[api.Counter(column=b"column", value=1)])
    mutations = [
        api.Mutation(table=table, row_key=b"1", increment=increment),
        api.Mutation(table=table, row_key=b"2", append=api.Append(suffixes=cells)),
        api.Mutation(table=table, row_key=b"3", put=api.Put(cells=cells), condition=is_absent),
        api.Mutation(table=table, row_key=b"4", put=api.Put(cells=cells)),
        api.Mutation(table=table, row_key=b"5", delete=api.Delete()),
    ]
    outcomes = write_requests(gateway, [api.WriteRequest(mutations=mutations)])

    assert [outcome.status for outcome in outcomes] == [api.Outcome.NOT_APPLIED] * 5
    assert all("needs an idempotency_key" in outcome.error_message for outcome in outcomes)
    assert list(client.scan(table)) == []


def test_one_stream_keeps_the_order_of_pipelined_writes(
    gateway: Gateway, client: rowshard.Client, table: str
) -> None:
    suffixes = [b"%d," % index for index in range(2_000)]
    mutations = [
        api.Mutation(
            id=index,
            table=table,
            row_key=b"row",
            idempotency_key=suffix,
            append=api.Append(suffixes=[api.Cell(column=b"log", value=suffix)]),
        )
        for index, suffix in enumerate(suffixes)
    ]
    requests = (api.WriteRequest(mutations=mutations[i : i + 7]) for i in range(0, 2_000, 7))
    outcomes = write_requests(gateway, requests)

    assert sorted(outcome.id for outcome in outcomes) == list(range(2_000))
    assert [row.get_value("log") for row in client.scan(table)] == [b"".join(suffixes)]
    wait_until(lambda: gateway.fetch_metric("rowshard_gateway_reserved_bytes") == 0)


def test_caller_that_reads_no_outcomes_is_blocked(gateway: Gateway) -> None:
    request = api.WriteRequest(mutations=[api.Mutation(table="t" * 100)] * 1000)
    request_limit = 2_000
    sent_count = 0

    def generate_requests() -> Iterator[api.WriteRequest]:
        nonlocal sent_count
        while sent_count < request_limit:
            sent_count += 1
            yield request

    def is_blocked() -> bool:
        earlier_count = sent_count
        time.sleep(1)
        return 0 < earlier_count == sent_count

    with grpc.insecure_channel(gateway.address) as channel:
        call = start_write(channel, generate_requests())
        wait_until(is_blocked)
        assert sent_count < request_limit / 4
        request_limit = sent_count
        assert sum(len(response.outcomes) for response in call) == 1000 * sent_count


def test_small_heap_withstands_large_requests_and_their_failures(
    cluster: Cluster, table: str
) -> None:
    """The failures total 1.2 GB, and each of the open streams could retain 64 MiB of them."""
    failing = api.WriteRequest(mutations=[create_put("absent", b"row", bytes(100_000))] * 50)
    valid = api.WriteRequest(mutations=[create_put(table, b"row", bytes(5 << 20))])
    stream_count = 12
    barrier = threading.Barrier(stream_count)

    def generate_requests() -> Iterator[api.WriteRequest]:
        yield from [failing] * 20
        barrier.wait(120)
        yield valid

    java_options = "-Xmx256m -XX:+ExitOnOutOfMemoryError"
    with (
        start_gateway(cluster, java_options=java_options) as small,
        ThreadPoolExecutor(stream_count) as pool,
    ):
        streams = [generate_requests() for _ in range(stream_count)]
        for outcomes in pool.map(lambda stream: write_requests(small, stream), streams):
            codes = [outcome.error_code for outcome in outcomes]
            assert sorted(codes) == [""] + ["TABLE_NOT_FOUND"] * 1000


def test_streams_that_wait_for_a_quota_leave_memory_to_other_tables(
    cluster: Cluster, table: str
) -> None:
    """The requests need twice the gateway's memory, and the quota ten minutes for them."""
    throttled_table = f"{table}-throttled"
    cluster.run_command("table", "create", throttled_table)
    cluster.run_command("quota", "set", throttled_table, "--rows-per-second=1")
    request = api.WriteRequest(mutations=[create_put(throttled_table, b"row", bytes(100_000))] * 50)
    with (
        start_gateway(cluster, java_options="-Xmx256m") as small,
        grpc.insecure_channel(small.address) as channel,
        rowshard.Client(small.address) as client,
    ):
        calls = [start_write(channel, [request], timeout=60) for _ in range(12)]
        outcomes = [outcome for call in calls for outcome in next(call).outcomes]
        assert {(o.error_code, o.retryable) for o in outcomes if o.error_code} == {
            ("BUFFER_FULL", True)
        }
        with client.create_writer() as writer:
            writer.put(table, "row", {"column": "value"})
        assert client.get(table, "row") is not None


def test_oversized_request_names_the_limit(gateway: Gateway) -> None:
    request = api.WriteRequest(mutations=[create_put("table", b"row", bytes(18 << 20))])
    with pytest.raises(grpc.RpcError, match=f"exceeds the limit of {17 << 20}"):
        write_requests(gateway, [request])


def test_call_limit_refuses_until_a_call_ends(cluster: Cluster, table: str) -> None:
    with (
        start_gateway(cluster, "--max-calls=1") as limited,
        rowshard.Client(limited.address) as client,
    ):
        with client.create_writer() as writer:
            writer.put(table, "row", {"column": "value"}).wait_for_result()
            with pytest.raises(subprocess.CalledProcessError) as failure:
                subprocess.check_output(
                    ["grpcurl", "-plaintext", limited.address, "rowshard.gateway.v1.Gateway/Get"],
                    stderr=subprocess.STDOUT,
                    timeout=60,
                )
            assert b"--max-calls=1" in failure.value.output
        assert client.get(table, "row") is not None


def test_health_follows_the_cluster(cluster: Cluster, gateway: Gateway) -> None:
    def fetch_health() -> str:
        response = run_grpcurl(gateway.address, "grpc.health.v1.Health/Check")
        return str(json.loads(response)["status"])

    wait_until(lambda: fetch_health() == "SERVING")
    with cluster.pause_servers():
        wait_until(lambda: fetch_health() == "NOT_SERVING")
        assert gateway.fetch_metric("rowshard_ready") == 0
    wait_until(lambda: fetch_health() == "SERVING")


def test_reflection_describes_the_service(gateway: Gateway, table: str) -> None:
    request = json.dumps({"table": table})
    response = run_grpcurl("-d", request, gateway.address, "rowshard.gateway.v1.Gateway/ListRanges")
    assert len(json.loads(response)["ranges"]) == 3


def test_public_interface_needs_tls() -> None:
    command = [LAUNCHER, "gateway", "--listen-host=0.0.0.0"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 2
    assert "not a loopback address" in result.stderr


def test_node_example_bills_once_when_it_is_run_twice(
    cluster: Cluster, gateway: Gateway, client: rowshard.Client
) -> None:
    cluster.run_command("table", "create", "billing")
    for _ in range(2):
        command = ["node", str(ROOT_DIRECTORY / "examples/node/billing.mjs"), gateway.address]
        assert "cents=5050" in subprocess.check_output(command, text=True, timeout=60)
    assert [row.get_counter("cents") for row in client.scan("billing")] == [5050]


def test_other_commands_run_without_the_gateways_jars() -> None:
    assert "Serves the gRPC API" in subprocess.check_output([LAUNCHER, "--help"], text=True)

"""Measures one gateway with rows of 1 KB, against a new local cluster on ports from 27400.

`raw` replays pre-encoded requests, so it measures the gateway. `python` measures the package.
"""

import argparse
import os
import random
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import grpc

import rowshard
from rowshard.gateway.v1 import gateway_pb2 as api

sys.path.append(str(Path(__file__).parent / "tests"))
from processes import start_cluster, start_gateway

COLUMNS = [b"position", b"engine", b"battery", b"cargo"]
VALUE_BYTES = 250
ROWS_PER_REQUEST = 500

Cells = dict[bytes, bytes]
Rows = list[tuple[bytes, Cells]]


def create_rows(row_count: int) -> Rows:
    generator = random.Random(1)
    values = [generator.randbytes(VALUE_BYTES // 2).hex().encode() for _ in range(10_000)]
    return [
        (b"%016x" % generator.getrandbits(64), {name: generator.choice(values) for name in COLUMNS})
        for _ in range(row_count)
    ]


def encode_requests(table: str, rows: Rows, has_keys: bool) -> Iterator[bytes]:
    for start in range(0, len(rows), ROWS_PER_REQUEST):
        request = api.WriteRequest()
        for index, (key, cells) in enumerate(rows[start : start + ROWS_PER_REQUEST], start):
            mutation = request.mutations.add(id=index, table=table, row_key=key)
            mutation.idempotency_key = index.to_bytes(16) if has_keys else b""
            for column, value in cells.items():
                mutation.put.cells.add(column=column, value=value)
        yield request.SerializeToString()


def write_raw(address: str, requests: list[bytes]) -> None:
    with grpc.insecure_channel(address) as channel:
        write = channel.stream_stream("/rowshard.gateway.v1.Gateway/Write")
        for encoding in write(iter(requests), metadata=[("rowshard-unkeyed-writes", "true")]):
            for outcome in api.WriteResponse.FromString(encoding).outcomes:
                assert outcome.status == api.Outcome.SAVED, outcome


def write_rows(client: rowshard.Client, table: str, rows: Rows, has_keys: bool) -> None:
    with client.create_writer(deduplicate_puts=has_keys) as writer:
        for key, cells in rows:
            writer.put(table, key, cells)


def verify_rows(client: rowshard.Client, table: str, rows: Rows) -> None:
    for row, expected in zip(client.scan(table), rows, strict=True):
        assert (row.key, row.cells) == expected


def read_cpu_seconds(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(stat[11]) + int(stat[12]) for stat in fields) / os.sysconf("SC_CLK_TCK")


def measure_run(
    name: str, row_count: int, processes: dict[str, list[int]], run: Callable[[], None]
) -> None:
    cpu_seconds = {role: read_cpu_seconds(pids) for role, pids in processes.items()}
    start_time = time.monotonic()
    run()
    rate = row_count / (time.monotonic() - start_time)
    costs = [
        f"{role}={(read_cpu_seconds(pids) - cpu_seconds[role]) / row_count * 1e6:.1f}"
        for role, pids in processes.items()
    ]
    print(f"{name:14} {rate:7.0f} rows/s; CPU us/row:", *costs, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=300_000, help="rows in each run")
    parser.add_argument("--rounds", type=int, default=3, help="the first one warms up the JVMs")
    arguments = parser.parse_args()
    rows = create_rows(arguments.rows)
    sorted_rows = sorted(rows)
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), port=27400) as cluster,
        start_gateway(cluster) as gateway,
        rowshard.Client(gateway.address) as client,
    ):
        processes = {
            "python": [os.getpid()],
            "gateway": [gateway.process.pid],
            "servers": cluster.list_server_pids(),
        }
        for _ in range(arguments.rounds):
            for table in ("raw", "raw_keyed", "python", "python_keyed"):
                cluster.run_command(
                    "table", "create", table, *(f"--split={key}" for key in "2468ace")
                )
                has_keys = table.endswith("keyed")
                if table.startswith("raw"):
                    requests = list(encode_requests(table, rows, has_keys))
                    run = partial(write_raw, gateway.address, requests)
                else:
                    run = partial(write_rows, client, table, rows, has_keys)
                measure_run(table, len(rows), processes, run)
                scan = partial(verify_rows, client, table, sorted_rows)
                if table == "python_keyed":
                    measure_run("python_scan", len(rows), processes, scan)
                else:
                    scan()
                cluster.run_command("table", "drop", table, "--yes")


if __name__ == "__main__":
    main()

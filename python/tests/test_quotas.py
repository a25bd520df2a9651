"""A writer slows down to a table's quota."""

import pytest
from fake_gateway import start_fake_gateway
from processes import Cluster, Gateway

import rowshard
from rowshard.gateway.v1 import gateway_pb2 as api


def test_quota_delays_only_its_table_and_fails_no_write(
    cluster: Cluster, gateway: Gateway, table: str
) -> None:
    """The quota needs twice the timeout for the rows."""
    bulk_table = f"{table}-bulk"
    cluster.run_command("table", "create", bulk_table)
    cluster.run_command("quota", "set", bulk_table, "--rows-per-second=200")
    with rowshard.Client(gateway.address, timeout=10) as client:
        with client.create_writer() as writer:
            writes = [writer.put(bulk_table, str(index), {"cell": "v"}) for index in range(4000)]
            writer.increment(table, "row", {"cents": 1}).wait_for_result()
            assert sum(write.is_done() for write in writes) < 3000
        assert len(list(client.scan(bulk_table))) == 4000


def test_throttled_writes_time_out_without_progress() -> None:
    def refuse_mutation(mutation: api.Mutation) -> api.Outcome:
        return api.Outcome(id=mutation.id, status="NOT_APPLIED", retryable=True, throttled=True)

    with (
        start_fake_gateway(refuse_mutation) as address,
        rowshard.Client(address, timeout=0.5) as client,
    ):
        writer = client.create_writer()
        for write_count in (1, 1000):
            for index in range(write_count):
                writer.increment("table", str(index % 100), {"cents": 1})
            with pytest.raises(rowshard.FlushError, match=f"count={write_count};.*TIMEOUT"):
                writer.flush()

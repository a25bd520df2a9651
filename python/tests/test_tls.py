"""With TLS, a caller has its own grants, although the gateway has a node's certificate."""

import shutil
import socket
import ssl
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest
from processes import (
    LAUNCHER,
    Cluster,
    Gateway,
    run_rowshard,
    start_cluster,
    start_gateway,
    wait_until,
)

import rowshard


def issue_certificate(cluster: Cluster, role: str, name: str, *options: str) -> None:
    directory = cluster.directory / "tls"
    run_rowshard(
        *("certs", "issue", f"--authority-dir={directory}/authority", f"--role={role}"),
        *(f"--name={name}", f"--output-dir={directory}/{name}", *options),
    )


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(tmp_path_factory.mktemp("secured"), port=20400, has_tls=True) as started:
        for role, name in [("client", "ingest"), ("client", "report"), ("monitor", "metrics")]:
            issue_certificate(started, role, name)
        yield started


@pytest.fixture(scope="module")
def gateway(cluster: Cluster) -> Iterator[Gateway]:
    with start_gateway(cluster) as started:
        yield started


def connect_client(cluster: Cluster, gateway: Gateway, name: str) -> rowshard.Client:
    return rowshard.Client(gateway.address, tls_directory=cluster.directory / "tls" / name)


def assert_denied(writer: rowshard.Writer, message: str) -> None:
    with pytest.raises(rowshard.FlushError, match=f"has no effect.*{message}"):
        writer.flush()


def test_each_caller_has_its_own_grants(cluster: Cluster, gateway: Gateway, table: str) -> None:
    cluster.run_command("table", "grant", table, "ingest", "write")
    cluster.run_command("table", "grant", table, "report", "read")
    with (
        connect_client(cluster, gateway, "ingest") as ingest,
        connect_client(cluster, gateway, "report") as report,
        connect_client(cluster, gateway, "admin") as admin,
    ):
        writer = ingest.create_writer()
        writer.put(table, "row", {"city": "Bern"})
        writer.flush()
        writer.increment(table, "row", {"cents": 1})
        assert_denied(writer, "'ingest' has no update or read grant")
        with pytest.raises(rowshard.RowshardError, match="'ingest' has no read grant"):
            ingest.get(table, "row")
        with pytest.raises(rowshard.RowshardError, match="'ingest' has no read grant"):
            list(ingest.scan(table))
        cluster.run_command("stream", "enable", table)
        cursor = report.create_change_cursor(table, "FULL_COPY")
        with pytest.raises(rowshard.RowshardError, match="'ingest' has no read grant"):
            next(ingest.read_changes(cursor))
        report_writer = report.create_writer()
        report_writer.delete(table, "row")
        assert_denied(report_writer, "'report' has no write grant")

        cluster.run_command("table", "revoke", table, "ingest", "write")
        writer.delete(table, "row")
        assert_denied(writer, "'ingest'")
        with pytest.raises(rowshard.RowshardError, match="PERMISSION_DENIED"):
            ingest.list_ranges(table)
        for reader in (report, admin):
            assert [row.cells for row in reader.scan(table)] == [{b"city": b"Bern"}]


def test_monitor_may_not_use_a_table(cluster: Cluster, gateway: Gateway, table: str) -> None:
    cluster.run_command("table", "grant", table, "metrics", "read,write")
    with connect_client(cluster, gateway, "metrics") as monitor:
        writer = monitor.create_writer()
        writer.delete(table, "row")
        assert_denied(writer, "has role MONITOR")


def test_client_reloads_its_files_after_a_refusal(
    cluster: Cluster, gateway: Gateway, table: str, tmp_path: Path
) -> None:
    directory = cluster.directory / "tls"
    shutil.copytree(directory / "metrics", tmp_path, dirs_exist_ok=True)
    with rowshard.Client(gateway.address, tls_directory=tmp_path) as client:
        writer = client.create_writer()
        shutil.copy(directory / "admin/tls.crt", tmp_path)
        with pytest.raises(rowshard.RowshardError, match="has role MONITOR"):
            client.get(table, "row")

        shutil.copy(directory / "admin/tls.key", tmp_path)
        writer.put(table, "row", {"city": "Bern"})
        writer.flush()
        assert client.get(table, "row") is not None


def test_new_caller_retries_while_the_gateways_files_are_partly_replaced(
    cluster: Cluster, gateway: Gateway, table: str
) -> None:
    directory = cluster.directory / "tls"
    issue_certificate(cluster, "client", "new")
    cluster.run_command("table", "grant", table, "new", "write")
    key_path = directory / "node/tls.key"
    private_key = key_path.read_bytes()
    with connect_client(cluster, gateway, "new") as client:
        shutil.copy(directory / "new/tls.key", key_path)
        try:
            write = client.create_writer().put(table, "row", {"city": "Bern"})
            time.sleep(3)
        finally:
            key_path.write_bytes(private_key)
        assert write.wait_for_result().is_applied


def test_caller_without_a_certificate_is_refused(cluster: Cluster, gateway: Gateway) -> None:
    def check_health(*options: str) -> int:
        authority = f"-cacert={cluster.directory}/tls/admin/ca.crt"
        command = ["grpcurl", "-connect-timeout=10", authority, *options, gateway.address]
        return subprocess.run([*command, "grpc.health.v1.Health/Check"]).returncode

    monitor = cluster.directory / "tls/metrics"
    assert check_health(f"-cert={monitor}/tls.crt", f"-key={monitor}/tls.key") == 0
    assert check_health() != 0


def test_gateway_needs_a_node_certificate(cluster: Cluster) -> None:
    command = [LAUNCHER, "gateway", *cluster.get_options("ingest")]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 2
    assert "needs a node's certificate" in result.stderr


def test_renewed_certificate_is_served_without_a_restart(
    cluster: Cluster, gateway: Gateway
) -> None:
    directory = cluster.directory / "tls"
    context = ssl.create_default_context(cafile=directory / "admin/ca.crt")
    context.load_cert_chain(directory / "admin/tls.crt", directory / "admin/tls.key")
    context.set_alpn_protocols(["h2"])

    def fetch_certificate() -> bytes | None:
        with (
            socket.create_connection(("127.0.0.1", gateway.port)) as connection,
            context.wrap_socket(connection, server_hostname="127.0.0.1") as secured,
        ):
            return secured.getpeercert(binary_form=True)

    earlier_certificate = fetch_certificate()
    issue_certificate(cluster, "node", "renewed", "--host=127.0.0.1")
    shutil.copytree(directory / "renewed", directory / "node", dirs_exist_ok=True)
    wait_until(lambda: fetch_certificate() != earlier_certificate)


def test_no_session_is_resumed_after_a_reload(cluster: Cluster, gateway: Gateway) -> None:
    """A resumed session skips the check of its authority, which the reload may have removed."""
    directory = cluster.directory / "tls"
    context = ssl.create_default_context(cafile=directory / "admin/ca.crt")
    context.load_cert_chain(directory / "admin/tls.crt", directory / "admin/tls.key")
    context.set_alpn_protocols(["h2"])

    def connect(session: ssl.SSLSession | None) -> tuple[bytes | None, ssl.SSLSession | None, bool]:
        with (
            socket.create_connection(("127.0.0.1", gateway.port), 60) as connection,
            context.wrap_socket(
                connection, server_hostname="127.0.0.1", session=session
            ) as secured,
        ):
            assert secured.recv(1), "the ticket precedes the first HTTP/2 frame"
            return secured.getpeercert(True), secured.session, bool(secured.session_reused)

    earlier_certificate, session, _ = connect(None)
    issue_certificate(cluster, "node", "reloaded", "--host=127.0.0.1")
    shutil.copytree(directory / "reloaded", directory / "node", dirs_exist_ok=True)
    wait_until(lambda: connect(None)[0] != earlier_certificate)
    assert not connect(session)[2]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="--max-calls has no shares")
def test_one_caller_cannot_take_every_call(cluster: Cluster, table: str) -> None:
    cluster.run_command("table", "grant", table, "ingest", "write")
    directory = cluster.directory / "tls"
    with (
        start_gateway(cluster, "--max-calls=8") as limited,
        connect_client(cluster, limited, "ingest") as ingest,
        rowshard.Client(limited.address, tls_directory=directory / "admin", timeout=3) as admin,
    ):
        for index in range(8):
            writer = ingest.create_writer()
            writer.delete(table, str(index))
            with suppress(rowshard.FlushError):
                writer.flush()
        try:
            admin.get(table, "row")
        except rowshard.RowshardError as failure:
            pytest.fail(str(failure))


def test_gateway_issues_no_session_ticket(cluster: Cluster, gateway: Gateway) -> None:
    """A resumed session would outlive an intermediate certificate of its caller."""
    directory = cluster.directory / "tls"
    context = ssl.create_default_context(cafile=directory / "admin/ca.crt")
    context.load_cert_chain(directory / "admin/tls.crt", directory / "admin/tls.key")
    context.set_alpn_protocols(["h2"])
    with (
        socket.create_connection(("127.0.0.1", gateway.port), 60) as connection,
        context.wrap_socket(connection, server_hostname="127.0.0.1") as secured,
    ):
        assert secured.recv(1), "a ticket would precede the first HTTP/2 frame"
        assert secured.session is not None
        assert not secured.session.has_ticket

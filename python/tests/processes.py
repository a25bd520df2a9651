"""Local clusters and gateways, as processes of bin/rowshard."""

import os
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
LAUNCHER = os.environ.get("ROWSHARD_TEST_LAUNCHER", str(ROOT_DIRECTORY / "bin/rowshard"))


def run_rowshard(*arguments: object) -> str:
    result = subprocess.run([LAUNCHER, *map(str, arguments)], capture_output=True, text=True)
    assert result.returncode == 0, f"{arguments} failed: {result.stderr}"
    return result.stdout


def wait_until(condition: Callable[[], object], timeout: float = 60) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after timeout={timeout} s"
        time.sleep(0.01)


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


@dataclass
class Cluster:
    directory: Path
    port: int
    has_tls: bool

    def get_options(self, identity: str) -> list[str]:
        tls_options = [f"--tls-dir={self.directory}/tls/{identity}"] if self.has_tls else []
        return [f"--bootstrap-servers=127.0.0.1:{self.port}", *tls_options]

    def run_command(self, *arguments: object) -> str:
        return run_rowshard(*arguments, *self.get_options("admin"))

    def list_server_pids(self) -> list[int]:
        lines = run_rowshard("cluster", "pids", "--dir", self.directory).splitlines()
        return [int(line.split()[2]) for line in lines if line.startswith("server")]

    @contextmanager
    def pause_servers(self) -> Iterator[None]:
        pids = self.list_server_pids()
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)


@contextmanager
def start_cluster(directory: Path, port: int, has_tls: bool = False) -> Iterator[Cluster]:
    options = ["--dir", directory, "--servers=3", f"--base-port={port}"]
    try:
        run_rowshard("cluster", "start", *options, *(["--tls"] if has_tls else []))
        yield Cluster(directory, port, has_tls)
    finally:
        run_rowshard("cluster", "stop", "--dir", directory)


@dataclass
class Gateway:
    process: subprocess.Popen[bytes]
    port: int
    http_port: int

    @property
    def address(self) -> str:
        return f"127.0.0.1:{self.port}"

    def is_listening(self) -> bool:
        assert self.process.poll() is None, "the gateway has exited"
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.http_port)) == 0

    def fetch_metric(self, name: str) -> float:
        """Returns the sum of the metric's samples."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.http_port}/metrics") as response:
            lines = response.read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


@contextmanager
def start_gateway(cluster: Cluster, *options: str, java_options: str = "") -> Iterator[Gateway]:
    port, http_port = find_free_port(), find_free_port()
    command = [LAUNCHER, "gateway", f"--port={port}", f"--http-port={http_port}", *options]
    environment = {**os.environ, "ROWSHARD_JAVA_OPTIONS": java_options}
    with subprocess.Popen([*command, *cluster.get_options("node")], env=environment) as process:
        try:
            gateway = Gateway(process, port, http_port)
            wait_until(gateway.is_listening)
            yield gateway
        finally:
            process.kill()

"""Writers and clients at a fork, and at the end of their process."""

import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from fake_gateway import reject_mutation, save_mutation, start_fake_gateway
from processes import find_free_port

from rowshard.gateway.v1 import gateway_pb2 as api


class Programs:
    """Runs programs against a fake gateway, which rejects the row "bad"."""

    def __init__(self, directory: Path) -> None:
        self.address = ""
        self.saved_rows: set[bytes] = set()
        self._path = directory / "program.py"

    def handle_mutation(self, mutation: api.Mutation) -> api.Outcome:
        if mutation.row_key == b"bad":
            return reject_mutation(mutation)
        self.saved_rows.add(mutation.row_key)
        return save_mutation(mutation)

    def run_program(self, source: str) -> str:
        """Returns its standard error."""
        imports = "import multiprocessing, threading, time, rowshard"
        self._path.write_text(f"{imports}\nADDRESS = {self.address!r}\n{source}")
        command = ["timeout", "--signal=KILL", "60", sys.executable, self._path]
        result = subprocess.run(command, capture_output=True, text=True)  # type: ignore[arg-type]
        assert result.returncode == 0, result.stderr
        return str(result.stderr)


@pytest.fixture
def programs(tmp_path: Path) -> Iterator[Programs]:
    programs = Programs(tmp_path)
    with start_fake_gateway(programs.handle_mutation) as programs.address:
        yield programs


@pytest.mark.parametrize("start_method", ["fork", "forkserver", "spawn"])
def test_childs_exit_flushes_after_its_threads(programs: Programs, start_method: str) -> None:
    errors = programs.run_program(f"""
def write_rows():
    writer = rowshard.Client(ADDRESS).create_writer()
    writer.delete("table", "early")
    def write_late():
        time.sleep(0.3)
        writer.delete("table", "bad")
        for index in range(1000):
            writer.delete("table", str(index))
    threading.Thread(target=write_late).start()

if __name__ == "__main__":
    unused_client = rowshard.Client(ADDRESS)
    child = multiprocessing.get_context("{start_method}").Process(target=write_rows)
    child.start()
    child.join()
""")
    assert len(programs.saved_rows) == 1001
    assert errors.count("WRITES_FAILED") == 1


def test_child_can_join_its_threads(programs: Programs) -> None:
    programs.run_program("""
def write_row():
    rowshard.Client(ADDRESS).create_writer().delete("table", "row")
    for thread in threading.enumerate():
        if thread is not threading.current_thread() and not thread.daemon:
            thread.join()

child = multiprocessing.get_context("fork").Process(target=write_row)
child.start()
child.join()
""")
    assert programs.saved_rows == {b"row"}


def test_childs_exit_flushes_a_writer_that_is_created_after_its_target(programs: Programs) -> None:
    programs.run_program("""
def write_late():
    threading.main_thread().join()
    rowshard.Client(ADDRESS).create_writer().delete("table", "row")

context = multiprocessing.get_context("fork")
child = context.Process(target=lambda: threading.Thread(target=write_late).start())
child.start()
child.join()
""")
    assert programs.saved_rows == {b"row"}


def test_child_of_a_process_that_has_used_grpc_gets_an_error(programs: Programs) -> None:
    errors = programs.run_program("""
client = rowshard.Client(ADDRESS, timeout=1)
writer = client.create_writer()
writer.delete("table", "parent").wait_for_result()
for target in [
    lambda: writer.delete("table", "child"),
    lambda: client.get("table", "row"),
    lambda: list(rowshard.Client(ADDRESS, timeout=1).scan("table")),
    lambda: rowshard.Client(ADDRESS, timeout=1).create_writer(),
]:
    child = multiprocessing.get_context("fork").Process(target=target)
    child.start()
    child.join()
""")
    assert errors.count("RowshardError: CLIENT_CLOSED: gRPC cannot be used after a fork") == 4
    assert programs.saved_rows == {b"parent"}


def test_exit_flushes_without_a_new_thread(programs: Programs) -> None:
    """CPython 3.12.0 to 3.12.2 refuses new threads once the main one has ended."""
    errors = programs.run_program(f"""
def refuse_thread(thread):
    raise RuntimeError("can't create new thread at interpreter shutdown")

writers = [rowshard.Client([ADDRESS, "127.0.0.1:{find_free_port()}"]).create_writer()
           for _ in range(4)]
threading.Thread.start = refuse_thread
for index in range(100):
    writers[index % 4].delete("table", str(index % 20))
""")
    assert (len(programs.saved_rows), errors) == (20, "")

"""A writer's flushes and row order against sequential models, with a fake gateway."""

import itertools
import random
import sys
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from types import FrameType
from typing import Any

import pytest
from fake_gateway import reject_mutation, save_mutation, start_fake_gateway

import rowshard
from rowshard.gateway.v1 import gateway_pb2 as api


def collect_failures(writer: rowshard.Writer) -> set[bytes]:
    try:
        writer.flush()
    except rowshard.FlushError as report:
        assert report.failure_count == len(report.failures)
        return {failure.row_key for failure in report.failures}
    return set()


@dataclass
class Flush:
    start_time: int
    failures: set[bytes]
    end_time: int


@pytest.mark.parametrize("seed", range(3))
def test_concurrent_flushes_report_every_earlier_failure(seed: int) -> None:
    """The gateway answers a round's writes only once all its flushes have begun."""
    thread_count = 4
    clock = itertools.count()
    may_answer = threading.Event()
    generator = random.Random(seed)

    def handle_mutation(mutation: api.Mutation) -> api.Outcome:
        assert may_answer.wait(60)
        return reject_mutation(mutation) if b"bad" in mutation.row_key else save_mutation(mutation)

    def run_flush(writer: rowshard.Writer) -> Flush:
        return Flush(next(clock), collect_failures(writer), next(clock))

    def count_waiting_flushes() -> int:
        """A thread is past the start of its flush once it is in the function that waits."""
        return sum(
            frame.f_code.co_name in {"wait", "wait_until"}
            and "flush_writes" in {caller.f_code.co_name for caller in list_frames(frame)}
            for frame in sys._current_frames().values()
        )

    with (
        start_fake_gateway(handle_mutation) as address,
        rowshard.Client(address) as client,
        ThreadPoolExecutor(thread_count) as pool,
    ):
        writer = client.create_writer()
        for round_index in range(20):
            may_answer.clear()
            unreported: set[bytes] = set()
            flushes = []
            for thread_index in range(generator.randint(1, thread_count)):
                for index in range(generator.randint(1, 5)):
                    kind = generator.choice([b"bad", b"good"])
                    row_key = b"%s-%d-%d-%d" % (kind, round_index, thread_index, index)
                    writer.delete("table", row_key)
                    unreported |= {row_key} if kind == b"bad" else set()
                flushes.append((pool.submit(run_flush, writer), set(unreported)))
                while count_waiting_flushes() < len(flushes):
                    time.sleep(0.001)
            may_answer.set()
            for flush, expected in flushes:
                assert flush.result().failures == expected


def list_frames(frame: FrameType | None) -> list[FrameType]:
    return [] if frame is None else [frame, *list_frames(frame.f_back)]


class DelayingStore:
    """Rows with idempotency keys. It retains some attempts, and applies them later."""

    def __init__(self, generator: random.Random) -> None:
        self.generator = generator
        self.delayed: list[api.Mutation] = []
        self.applied: dict[bytes, list[bytes]] = defaultdict(list)
        self.is_delaying = True
        self._operations: dict[bytes, tuple[str | None, bytes]] = {}
        self._rows_with_text: set[bytes] = set()

    def handle_mutation(self, mutation: api.Mutation) -> api.Outcome | None:
        if self.delayed and self.generator.random() < 0.1:
            self.apply_mutation(self.delayed.pop(self.generator.randrange(len(self.delayed))))
        if self.is_delaying and self.generator.random() < 0.25:
            self.delayed.append(mutation)
            return None
        return self.apply_mutation(mutation)

    def apply_mutation(self, mutation: api.Mutation) -> api.Outcome:
        key, row_key = mutation.idempotency_key, mutation.row_key
        operation = (mutation.WhichOneof("operation"), mutation.delete.SerializeToString())
        if key in self._operations:
            is_same = self._operations[key] == operation
            return save_mutation(mutation) if is_same else reject_mutation(mutation, "KEY_CONFLICT")
        if mutation.HasField("increment") and row_key in self._rows_with_text:
            return reject_mutation(mutation)
        self._operations[key] = operation
        if mutation.HasField("put"):
            self._rows_with_text.add(row_key)
        elif mutation.delete.columns:
            return save_mutation(mutation)
        else:
            self._rows_with_text.discard(row_key)
        self.applied[row_key].append(key)
        return save_mutation(mutation)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("buffer_bytes", [1 << 20, 20_000])
def test_delayed_attempts_keep_each_rows_order(seed: int, buffer_bytes: int) -> None:
    """The smaller buffer retains only some unknown writes, so the others get a fence."""
    generator = random.Random(seed)
    store = DelayingStore(random.Random(seed))
    calls: dict[bytes | None, tuple[int, bool, rowshard.PendingWrite]] = {}
    with (
        start_fake_gateway(store.handle_mutation) as address,
        rowshard.Client(address, timeout=0.1) as client,
    ):
        writer = client.create_writer(buffer_bytes=buffer_bytes)
        while len(store.delayed) < 50 or sum(map(len, store.applied.values())) < 400:
            assert len(calls) < 100_000
            for _ in range(100):
                row_key = str(generator.randrange(40))
                kind = generator.choice(["put", "delete", "increment", "increment"])
                operands = {"put": [{"cell": "t" * 5000}], "delete": [], "increment": [{"cell": 1}]}
                write = getattr(writer, kind)("table", row_key, *operands[kind])  # type: ignore[misc]
                calls[write.idempotency_key] = (len(calls), kind == "increment", write)
            collect_failures(writer)
    for mutation in store.delayed:
        store.apply_mutation(mutation)

    for keys in store.applied.values():
        for (first, first_commutes, _), (second, second_commutes, _) in itertools.combinations(
            [calls[key] for key in keys], 2
        ):
            assert first < second or (first_commutes and second_commutes)
    applied_keys = {key for keys in store.applied.values() for key in keys}
    for key, (_, _, write) in calls.items():
        try:
            write.wait_for_result()
            assert key in applied_keys
        except rowshard.WriteError as failure:
            assert failure.status == rowshard.WriteStatus.UNKNOWN or key not in applied_keys


def test_unknown_write_can_be_repeated_after_a_later_write_of_its_row() -> None:
    store = DelayingStore(random.Random(1))
    is_paused = True
    with (
        start_fake_gateway(lambda m: None if is_paused else store.apply_mutation(m)) as address,
        rowshard.Client(address, timeout=2) as client,
        client.create_writer() as writer,
    ):
        writer.increment("table", "row", {"cell": 1}, idempotency_key="first")
        assert collect_failures(writer) == {b"row"}
        is_paused = False
        writer.delete("table", "row", idempotency_key="second")
        writer.increment("table", "row", {"cell": 1}, idempotency_key="first")
    assert store.applied == {b"row": [b"first", b"second"]}


@pytest.mark.parametrize("action", ["raise", "flush", "close"])
def test_signal_handler_may_run_at_each_point_of_a_call(action: str) -> None:
    """The profiler runs the handler at each call and return, which is where CPython can."""
    saved: set[bytes] = set()

    def handle_mutation(mutation: api.Mutation) -> api.Outcome:
        if mutation.row_key == b"bad":
            return reject_mutation(mutation)
        saved.add(mutation.row_key)
        return save_mutation(mutation)

    def run_calls(writer: rowshard.Writer, event_index: int) -> bool:
        """Returns whether the handler has run."""
        events = itertools.count()
        accepted: set[bytes] = set()
        reported: set[bytes] = set()

        def call_reporting(method: Any) -> None:
            try:
                method()
            except rowshard.FlushError as report:
                reported.update(failure.row_key for failure in report.failures)

        def handle_event(frame: FrameType, event: str, argument: object) -> None:
            is_library = "rowshard/_" in frame.f_code.co_filename
            if is_library and event in {"call", "c_return"} and next(events) == event_index:
                if action == "raise":
                    raise KeyboardInterrupt
                call_reporting(getattr(writer, action))

        sys.setprofile(handle_event)
        try:
            for row_key in [b"bad", b"%d" % event_index]:
                writer.delete("table", row_key)
                accepted.add(row_key)
            call_reporting(writer.flush)
        except KeyboardInterrupt:
            pass
        except rowshard.RowshardError as failure:
            assert (action, failure.code) == ("close", "CLIENT_CLOSED")
        finally:
            sys.setprofile(None)
        call_reporting(writer.close)
        assert accepted <= saved | reported
        return next(events) > event_index

    results: list[bool] = []
    with start_fake_gateway(handle_mutation) as address:
        client = rowshard.Client(address)
        while all(results):
            event_index = len(results)
            run = partial(run_calls, client.create_writer(buffer_bytes=1), event_index)
            thread = threading.Thread(target=lambda run=run: results.append(run()), daemon=True)
            thread.start()
            thread.join(30)
            assert len(results) > event_index, f"event_index={event_index} has hung or failed"
        client.close()
    assert len(results) > 20

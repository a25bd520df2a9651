"""The buffered writer."""

import itertools
import secrets
from collections.abc import Callable, Iterable, Mapping
from typing import Self, TypeVar

from rowshard._errors import FlushError, RowshardError
from rowshard._gateways import GatewayList
from rowshard._pending_write import PendingWrite
from rowshard._process import check_process, register_exit_handler, unregister_exit_handler
from rowshard._sender import Sender
from rowshard._types import Condition, Data, encode_data
from rowshard._write_buffer import WriteBuffer
from rowshard._write_queue import WriteQueue
from rowshard.gateway.v1 import gateway_pb2

# A gateway ends the stream for a request above its limits, which would fail the other writes.
_MAX_MUTATION_BYTES = 16 << 20
_MAX_COLUMN_COUNT = 200_000

# A Mapping is invariant in its key type.
_Column = TypeVar("_Column", str, bytes, Data)


class Writer:
    """Buffers writes, sends them in batches, and retries them through any gateway. Thread-safe.

    Each write returns at once, unless the buffer is full. If flush returns normally, all writes
    since the previous flush are saved, each once, and those of one row in the order of the calls.

    Pass an `idempotency_key` that identifies your input to deduplicate a replay by another writer
    or process too. With `event_time_millis`, a replay after the table's key retention fails with
    KEY_EXPIRED instead of taking effect again.
    """

    def __init__(
        self,
        gateways: GatewayList,
        buffer: WriteBuffer,
        deduplicate_puts: bool,
        close_listener: Callable[["Writer"], None],
    ) -> None:
        """Use Client.create_writer instead."""
        self._queue = WriteQueue(buffer)
        self._wait_until = self._queue.wait_until
        self._deduplicate_puts = deduplicate_puts
        self._close_listener = close_listener
        self._ids = itertools.count(1)
        self._first_key = secrets.randbits(127)
        self._sender = Sender(gateways, buffer, self._queue, not deduplicate_puts)
        register_exit_handler(self.close)

    def put(
        self,
        table: str,
        row_key: Data,
        cells: Mapping[_Column, Data],
        *,
        timestamp_millis: int | None = None,
        condition: Condition | None = None,
        idempotency_key: Data | None = None,
        event_time_millis: int | None = None,
    ) -> PendingWrite:
        """Sets cells. With `timestamp_millis`, a cell that has a higher timestamp is kept."""
        request = gateway_pb2.WriteRequest()
        mutation = request.mutations.add()
        put = mutation.put
        put.SetInParent()
        _check_column_count(len(cells))
        add_cell = put.cells.add
        for column, value in cells.items():
            cell = add_cell()
            cell.column = column if type(column) is bytes else encode_data(column)
            cell.value = value if type(value) is bytes else encode_data(value)
        if timestamp_millis is not None:
            put.timestamp_millis = timestamp_millis
        return self._add_write(
            request,
            mutation,
            (table, encode_data(row_key)),
            condition,
            idempotency_key,
            event_time_millis,
            needs_key=self._deduplicate_puts,
        )

    def delete(
        self,
        table: str,
        row_key: Data,
        columns: Iterable[Data] | None = None,
        *,
        condition: Condition | None = None,
        idempotency_key: Data | None = None,
        event_time_millis: int | None = None,
    ) -> PendingWrite:
        """Deletes `columns`, or the whole row if that is None."""
        request = gateway_pb2.WriteRequest()
        mutation = request.mutations.add()
        mutation.delete.SetInParent()
        mutation.delete.columns.extend(encode_columns(columns))
        _check_column_count(len(mutation.delete.columns))
        row = (table, encode_data(row_key))
        return self._add_write(
            request, mutation, row, condition, idempotency_key, event_time_millis
        )

    def increment(
        self,
        table: str,
        row_key: Data,
        deltas: Mapping[_Column, int],
        *,
        condition: Condition | None = None,
        idempotency_key: Data | None = None,
        event_time_millis: int | None = None,
    ) -> PendingWrite:
        """Adds to signed 64-bit counters, which start at 0. The result has their new values."""
        request = gateway_pb2.WriteRequest()
        mutation = request.mutations.add()
        mutation.increment.SetInParent()
        _check_column_count(len(deltas))
        for column, delta in deltas.items():
            # Unlike this assignment, a keyword argument would take None for 0.
            mutation.increment.deltas.add(column=encode_data(column)).value = delta
        row = (table, encode_data(row_key))
        return self._add_write(
            request,
            mutation,
            row,
            condition,
            idempotency_key,
            event_time_millis,
            commutes=condition is None,
        )

    def append(
        self,
        table: str,
        row_key: Data,
        suffixes: Mapping[_Column, Data],
        *,
        condition: Condition | None = None,
        idempotency_key: Data | None = None,
        event_time_millis: int | None = None,
    ) -> PendingWrite:
        """Extends cells."""
        request = gateway_pb2.WriteRequest()
        mutation = request.mutations.add()
        mutation.append.SetInParent()
        _check_column_count(len(suffixes))
        for column, suffix in suffixes.items():
            mutation.append.suffixes.add(column=encode_data(column), value=encode_data(suffix))
        row = (table, encode_data(row_key))
        return self._add_write(
            request, mutation, row, condition, idempotency_key, event_time_millis
        )

    def flush(self) -> None:
        """Waits for all earlier writes, and raises a FlushError for those that have failed.

        It omits only the failures that another flush had already raised when this one began.
        """
        self._queue.flush_writes(is_closing=False)

    def close(self) -> None:
        """Flushes, and stops the writer's threads. Also runs when the interpreter exits."""
        check_process()
        try:
            self._queue.flush_writes(is_closing=True)
        finally:
            unregister_exit_handler(self.close)
            self._sender.stop_threads(RowshardError("CLIENT_CLOSED", "the writer is closed"))
            self._close_listener(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _add_write(
        self,
        request: gateway_pb2.WriteRequest,
        mutation: gateway_pb2.Mutation,
        row: tuple[str, bytes],
        condition: Condition | None,
        idempotency_key: Data | None,
        event_time_millis: int | None,
        needs_key: bool = True,
        commutes: bool = False,
    ) -> PendingWrite:
        """Completes `mutation`, which is the only one of `request`, and buffers it."""
        write_id = mutation.id = next(self._ids)
        mutation.table, mutation.row_key = row
        key = None
        if idempotency_key is not None:
            key = mutation.idempotency_key = encode_data(idempotency_key)
            if not key:
                raise ValueError("idempotency_key is empty; pass None to generate one")
        elif event_time_millis is not None:
            raise ValueError(f"event_time_millis={event_time_millis} needs an idempotency_key")
        elif needs_key or condition is not None:
            key = mutation.idempotency_key = (self._first_key + write_id).to_bytes(16)
        if event_time_millis is not None:
            mutation.event_time_millis = event_time_millis
        if condition is not None:
            mutation.condition.MergeFrom(
                gateway_pb2.Condition(
                    column=encode_data(condition.column),
                    operator=condition.operator,
                    value=encode_data(condition.value),
                )
            )
        encoding = request.SerializeToString()
        if len(encoding) > _MAX_MUTATION_BYTES:
            raise ValueError(
                f"the mutation of {len(encoding)} bytes exceeds the limit of {_MAX_MUTATION_BYTES}"
            )
        write = PendingWrite(self._wait_until, write_id, row, key, encoding, commutes)
        self._queue.add_write(write)
        return write


def encode_columns(columns: Iterable[Data] | None) -> list[bytes]:
    """Encodes a selection of columns. The API takes an empty list for the whole row."""
    if columns is None:
        return []
    if isinstance(columns, str | bytes):
        raise TypeError(f"columns={columns!r:.64} must be a list of columns, not one column")
    encoded = [encode_data(column) for column in columns]
    if not encoded:
        raise ValueError("columns is empty; pass None for the whole row")
    return encoded


def close_writers(writers: Iterable[Writer]) -> None:
    """Closes all `writers`, and then raises one FlushError for all their failures."""
    reports = []
    for writer in writers:
        try:
            writer.close()
        except FlushError as report:
            reports.append(report)
    if reports:
        failures = [failure for report in reports for failure in report.failures]
        raise FlushError(sum(report.failure_count for report in reports), failures)


def _check_column_count(column_count: int) -> None:
    if column_count > _MAX_COLUMN_COUNT:
        raise ValueError(f"column_count={column_count} exceeds the limit of {_MAX_COLUMN_COUNT}")

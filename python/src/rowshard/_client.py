"""The client, and its reads."""

import os
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Self, TypeVar

from google.protobuf.message import Message

from rowshard._changes import Change, ChangeBatch, StartPosition, convert_change
from rowshard._errors import RowshardError
from rowshard._gateways import SILENCE_TIMEOUT, GatewayList
from rowshard._read_call import GatewayDelayedError, ReadCall
from rowshard._types import Data, Range, Row, encode_data
from rowshard._write_buffer import WriteBuffer
from rowshard._writer import Writer, close_writers, encode_columns
from rowshard.gateway.v1 import gateway_pb2

_Response = TypeVar("_Response")

# Three years. A gRPC deadline far beyond that overflows, and the call then never returns.
_MAX_TIMEOUT = 1e8

# A gateway waits this long for changes before it sends an empty batch.
_IDLE_BATCH_INTERVAL = 1.0


class Client:
    """A client of one cluster's gateways. Thread-safe.

    gRPC does not survive a fork, so the child of a process that has used a client cannot use any.
    """

    def __init__(
        self,
        gateways: str | Sequence[str] = "127.0.0.1:7300",
        *,
        tls_directory: str | os.PathLike[str] | None = None,
        timeout: float = 90.0,
    ) -> None:
        """Creates a client, which connects on demand.

        Args:
            gateways: "host:port,host:port", or a list. The client uses one until it fails.
            tls_directory: Holds ca.crt, tls.crt and tls.key, as `rowshard certs` writes them.
            timeout: The seconds for which a read or a write is retried.
        """
        entries = gateways.split(",") if isinstance(gateways, str) else gateways
        addresses = [entry.strip() for entry in entries]
        if not addresses or not all(":" in address for address in addresses):
            raise ValueError(f"gateways={gateways!r} must list host:port addresses")
        if not timeout > 0:
            raise ValueError(f"timeout={timeout} must be positive")
        self._timeout = min(timeout, _MAX_TIMEOUT)
        directory = None if tls_directory is None else Path(tls_directory)
        self._gateways = GatewayList(addresses, directory)
        self._writers: set[Writer] = set()
        self._is_closed = False

    def create_writer(
        self, *, buffer_bytes: int = 32 << 20, deduplicate_puts: bool = True
    ) -> Writer:
        """Returns a new writer, which has its own stream, threads, order and failures.

        Args:
            buffer_bytes: The size of the unfinished writes at which a further one blocks.
            deduplicate_puts: Gives each put an idempotency key. False saves server CPU and space
                (see journal/design/interfaces/gateway.md), but a put that is delayed in a failed
                gateway can then overwrite a later write. Use it only for rows that are written
                once.
        """
        if buffer_bytes <= 0:
            raise ValueError(f"buffer_bytes={buffer_bytes} must be positive")
        self._check_open()
        self._gateways.get_current()
        buffer = WriteBuffer(buffer_bytes, self._timeout)
        writer = Writer(self._gateways, buffer, deduplicate_puts, self._writers.discard)
        self._writers.add(writer)
        return writer

    def get(
        self,
        table: str,
        row_key: Data,
        *,
        columns: Iterable[Data] | None = None,
        start_time_millis: int | None = None,
        end_time_millis: int | None = None,
        keys_only: bool = False,
    ) -> Row | None:
        """Reads a row's selected cells, if any. This does not wait for buffered writes."""
        request = gateway_pb2.GetRequest(
            table=table,
            row_key=encode_data(row_key),
            selection=_create_selection(columns, start_time_millis, end_time_millis, keys_only),
        )
        response = self._call_method("Get", request, gateway_pb2.GetResponse.FromString)
        return _convert_row(response.row) if response.HasField("row") else None

    def scan(
        self,
        table: str,
        start_key: Data = b"",
        end_key: Data = b"",
        *,
        columns: Iterable[Data] | None = None,
        start_time_millis: int | None = None,
        end_time_millis: int | None = None,
        keys_only: bool = False,
        reverse: bool = False,
        row_limit: int | None = None,
    ) -> Iterator[Row]:
        """Yields the rows in [start_key, end_key), and continues after a gateway's failure.

        An empty key is unbounded. The timeout starts anew after each response.
        """
        request = gateway_pb2.ScanRequest(
            table=table,
            start_key=encode_data(start_key),
            end_key=encode_data(end_key),
            selection=_create_selection(columns, start_time_millis, end_time_millis, keys_only),
            reverse=reverse,
            row_limit=row_limit,
        )

        def convert_responses(encodings: Iterator[bytes]) -> Iterator[list[Row]]:
            for response in map(gateway_pb2.ScanResponse.FromString, encodings):
                _skip_rows(request, response)
                yield list(map(_convert_row, response.rows))

        pages = self._create_call("Scan", request).stream_results(convert_responses)
        return (row for page in pages for row in page)

    def list_ranges(self, table: str) -> list[Range]:
        """Returns the table's ranges in key order."""
        request = gateway_pb2.ListRangesRequest(table=table)
        parser = gateway_pb2.ListRangesResponse.FromString
        return [
            Range(entry.start_key, entry.end_key, entry.server_address or None)
            for entry in self._call_method("ListRanges", request, parser).ranges
        ]

    def create_change_cursor(self, table: str, start: StartPosition) -> bytes:
        """Returns a cursor for all keys of a table that has a change stream."""
        request = gateway_pb2.CreateChangeCursorRequest(table=table, start=start)
        parser = gateway_pb2.CreateChangeCursorResponse.FromString
        return self._call_method("CreateChangeCursor", request, parser).cursor

    def repartition_change_cursors(
        self, cursors: Iterable[bytes], consumer_count: int
    ) -> list[bytes]:
        """Joins cursors that share no key, and divides them into at most `consumer_count`."""
        request = gateway_pb2.RepartitionChangeCursorsRequest(
            cursors=cursors, consumer_count=consumer_count
        )
        parser = gateway_pb2.RepartitionChangeCursorsResponse.FromString
        return list(self._call_method("RepartitionChangeCursors", request, parser).cursors)

    def read_changes(self, cursor: bytes, *, resync: bool = False) -> Iterator[ChangeBatch]:
        """Yields each change after `cursor` once, without end, also through a gateway's failure.

        A gap raises a RowshardError, or with `resync` yields a RESET and a copy of its rows.
        """
        request = gateway_pb2.ReadChangesRequest(cursor=cursor, resync=resync)

        def convert_responses(encodings: Iterator[bytes]) -> Iterator[ChangeBatch]:
            changes: list[Change] = []
            delay_start_time = None
            for response in map(gateway_pb2.ReadChangesResponse.FromString, encodings):
                changes += map(convert_change, response.changes)
                if response.HasField("batch_end"):
                    end = response.batch_end
                    request.cursor = end.cursor
                    yield ChangeBatch(
                        changes, end.cursor, end.watermark_millis, end.delay_reason or None
                    )
                    changes = []
                    # The gateway may be cut off from a server that another one reaches.
                    if not end.delay_reason or len(self._gateways) == 1:
                        delay_start_time = None
                    elif delay_start_time is None:
                        delay_start_time = time.monotonic()
                    elif time.monotonic() - delay_start_time > SILENCE_TIMEOUT:
                        raise GatewayDelayedError

        call = ReadCall(
            self._gateways, self._timeout + _IDLE_BATCH_INTERVAL, "ReadChanges", request
        )
        return call.stream_results(convert_responses)

    def close(self) -> None:
        """Closes the open writers, which raises a FlushError for their failures."""
        self._is_closed = True
        try:
            close_writers(list(self._writers))
        finally:
            self._gateways.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _check_open(self) -> None:
        if self._is_closed:
            raise RowshardError("CLIENT_CLOSED", "the client is closed")

    def _create_call(self, method: str, request: Message) -> ReadCall:
        return ReadCall(self._gateways, self._timeout, method, request)

    def _call_method(
        self, method: str, request: Message, parser: Callable[[bytes], _Response]
    ) -> _Response:
        return parser(self._create_call(method, request).fetch_response())


def _skip_rows(request: gateway_pb2.ScanRequest, response: gateway_pb2.ScanResponse) -> None:
    rows = response.rows
    if request.HasField("row_limit"):
        request.row_limit -= len(rows)
    if request.reverse:
        request.end_key = response.resume_key or rows[-1].key
    else:
        request.start_key = response.resume_key or rows[-1].key + b"\0"


def _create_selection(
    columns: Iterable[Data] | None,
    start_time_millis: int | None,
    end_time_millis: int | None,
    keys_only: bool,
) -> gateway_pb2.Selection:
    return gateway_pb2.Selection(
        columns=encode_columns(columns),
        start_time_millis=start_time_millis,
        end_time_millis=end_time_millis,
        keys_only=keys_only,
    )


def _convert_row(row: gateway_pb2.Row) -> Row:
    cells = {}
    timestamps_millis = {}
    for cell in row.cells:
        column = cell.column
        cells[column] = cell.value
        timestamps_millis[column] = cell.timestamp_millis
    return Row(row.key, cells, timestamps_millis)

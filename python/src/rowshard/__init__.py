"""A client of Rowshard's gRPC gateway.

with rowshard.Client("127.0.0.1:7300") as client, client.create_writer() as writer:
    writer.increment("billing", "truck-17", {"cents": 7})
    writer.flush()
    print(client.get("billing", "truck-17"))
"""

from rowshard._changes import CellChange, Change, ChangeBatch
from rowshard._client import Client
from rowshard._errors import FlushError, RowshardError, WriteError, WriteStatus
from rowshard._pending_write import PendingWrite
from rowshard._types import Condition, Range, Row, WriteResult
from rowshard._writer import Writer

__all__ = [
    "CellChange",
    "Change",
    "ChangeBatch",
    "Client",
    "Condition",
    "FlushError",
    "PendingWrite",
    "Range",
    "Row",
    "RowshardError",
    "WriteError",
    "WriteResult",
    "WriteStatus",
    "Writer",
]

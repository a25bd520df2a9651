"""The values that the package accepts and returns."""

from dataclasses import dataclass
from typing import Literal, TypeAlias

Data: TypeAlias = str | bytes
"""A row key, a column, a value or an idempotency key. A str is encoded as UTF-8."""

Operator: TypeAlias = Literal[
    "ABSENT",
    "PRESENT",
    "EQUAL",
    "NOT_EQUAL",
    "LESS",
    "LESS_OR_EQUAL",
    "GREATER",
    "GREATER_OR_EQUAL",
]


def encode_data(data: Data) -> bytes:
    if isinstance(data, bytes):
        return data
    if isinstance(data, str):
        return data.encode()
    raise TypeError(f"expected str or bytes, but got {type(data).__name__}: {data!r:.64}")


@dataclass(frozen=True, slots=True)
class Condition:
    """A test of one cell. Comparisons are of unsigned bytes, and false for an absent cell."""

    column: Data
    operator: Operator
    value: Data = b""


@dataclass(frozen=True, slots=True)
class WriteResult:
    """The result of a saved write, which is the same on every retry."""

    is_applied: bool
    """False if the write's condition did not hold."""

    is_duplicate: bool
    """Whether the idempotency key had been used, which includes this writer's own retries."""

    counters: dict[bytes, int]
    """An increment's new values."""


@dataclass(frozen=True, slots=True)
class Row:
    """A row as of one instant. Both mappings are in column order."""

    key: bytes
    cells: dict[bytes, bytes]
    timestamps_millis: dict[bytes, int]

    def get_value(self, column: Data) -> bytes | None:
        return self.cells.get(encode_data(column))

    def get_counter(self, column: Data) -> int:
        """Returns the counter in `column`; an absent cell is zero."""
        value = self.get_value(column)
        if value is None:
            return 0
        if len(value) != 8:
            raise ValueError(f"column={column!r} has {len(value)} bytes, but a counter has 8")
        return int.from_bytes(value, "big", signed=True)


@dataclass(frozen=True, slots=True)
class Range:
    """The rows in [start_key, end_key) of a table. An empty key is unbounded."""

    start_key: bytes
    end_key: bytes
    server_address: str | None

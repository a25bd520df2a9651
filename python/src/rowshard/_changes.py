"""The values of a change stream."""

from dataclasses import dataclass
from typing import Literal, TypeAlias, cast

from rowshard.gateway.v1 import gateway_pb2

StartPosition: TypeAlias = Literal["LATEST", "EARLIEST", "FULL_COPY"]
ChangeType: TypeAlias = Literal["MUTATION", "STATE", "RESET"]
CellChangeType: TypeAlias = Literal["VALUE", "TIMESTAMPED_VALUE", "SUFFIX", "DELETION"]

_CHANGE_TYPES = {number: cast(ChangeType, name) for name, number in gateway_pb2.Change.Type.items()}
_CELL_TYPES = {
    number: cast(CellChangeType, name) for name, number in gateway_pb2.ChangedCell.Type.items()
}


@dataclass(frozen=True, slots=True)
class CellChange:
    """The effect of a write on one cell."""

    type: CellChangeType
    column: bytes
    value: bytes
    timestamp_millis: int


@dataclass(frozen=True, slots=True)
class Change:
    """One write, the state of a copied row, or a reset of the rows in [row_key, end_key)."""

    type: ChangeType
    row_key: bytes
    end_key: bytes
    position: int
    timestamp_millis: int
    deletes_row: bool
    cells: list[CellChange]


@dataclass(frozen=True, slots=True)
class ChangeBatch:
    """Changes, of which those of one row are in order."""

    changes: list[Change]

    cursor: bytes
    """Store it atomically with the batch's output, to process each change exactly once."""

    watermark_millis: int
    """Every write that was saved before this time has been delivered. 0 until caught up."""

    delay_reason: str | None
    """Why some keys cannot be read at present."""


def convert_change(change: gateway_pb2.Change) -> Change:
    return Change(
        _CHANGE_TYPES[change.type],
        change.row_key,
        change.end_key,
        change.position,
        change.timestamp_millis,
        change.deletes_row,
        [
            CellChange(_CELL_TYPES[cell.type], cell.column, cell.value, cell.timestamp_millis)
            for cell in change.cells
        ],
    )

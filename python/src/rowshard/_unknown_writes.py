"""The writes that have ended as UNKNOWN, and that a delayed attempt can still apply."""

from rowshard._pending_write import OVERHEAD_BYTES, PendingWrite, RowId
from rowshard.gateway.v1 import gateway_pb2

# A late outcome of the write itself must not be taken for that of its fence.
_FENCE_ID_BIT = 1 << 63


class _UnknownRow:
    """A row has several unknown writes only if they all commute."""

    __slots__ = ("commutes", "writes")

    def __init__(self, commutes: bool) -> None:
        self.commutes = commutes
        self.writes: dict[bytes | None, PendingWrite] = {}


class UnknownWrites:
    """Decides the key of an unknown write before the next write that depends on its order.

    Once the servers have stored the key, no delayed attempt takes effect. A repetition stores it,
    and leaves the application's own repetition valid. A write that cannot be repeated gets a fence:
    a mutation without an effect, which has the same key. Not thread-safe.
    """

    def __init__(self, capacity_bytes: int) -> None:
        self._free_bytes = capacity_bytes
        self.rows: dict[RowId, _UnknownRow] = {}

    def add_write(self, write: PendingWrite) -> None:
        row = self.rows.setdefault(write._row, _UnknownRow(write._commutes))
        row.commutes &= write._commutes
        if write.idempotency_key in row.writes:
            return
        # A fence has the same overhead, so it would save little memory for a small write.
        fits = len(write._encoding) <= max(self._free_bytes, OVERHEAD_BYTES)
        copy = _copy_write(write, write._id, write._encoding) if fits else create_fence(write)
        self._free_bytes -= len(copy._encoding)
        row.writes[write.idempotency_key] = copy

    def take_predecessors(self, write: PendingWrite) -> list[PendingWrite]:
        """Returns the writes that must finish before `write` is sent."""
        row = self.rows[write._row]
        taken = []
        if row.commutes == write._commutes and write.idempotency_key in row.writes:
            # The application repeats the write itself.
            repeated = row.writes.pop(write.idempotency_key)
            self._free_bytes += len(repeated._encoding)
            write._is_indeterminate = True
            write._first_attempt_time = repeated._first_attempt_time
        if not (row.commutes and write._commutes):
            taken = list(row.writes.values())
            row.writes.clear()
        if not row.writes:
            del self.rows[write._row]
        self._free_bytes += sum(len(unknown._encoding) for unknown in taken)
        return taken


def is_fence(write: PendingWrite) -> bool:
    return write._id >= _FENCE_ID_BIT


def create_fence(write: PendingWrite) -> PendingWrite:
    """Deletes a column that no row has. Unlike a false condition, that needs only a write grant."""
    table, row_key = write._row
    fence = gateway_pb2.Mutation(
        id=write._id | _FENCE_ID_BIT,
        table=table,
        row_key=row_key,
        idempotency_key=write.idempotency_key,
        delete=gateway_pb2.Delete(columns=[b"_rowshard_fence"]),
    )
    encoding = gateway_pb2.WriteRequest(mutations=[fence]).SerializeToString()
    return _copy_write(write, fence.id, encoding)


def _copy_write(write: PendingWrite, write_id: int, encoding: bytes) -> PendingWrite:
    copy = PendingWrite(
        write._wait_until, write_id, write._row, write.idempotency_key, encoding, write._commutes
    )
    copy._first_attempt_time = write._first_attempt_time
    copy._is_indeterminate = True
    return copy

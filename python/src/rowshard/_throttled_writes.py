"""The writes that wait for their table's quota."""

import heapq
import time

from rowshard._pending_write import PendingWrite

# More than one, so that the rate grows until the gateway refuses writes again.
_RELEASES_PER_SAVE = 2


class _TableQueue:
    __slots__ = ("last_save_time", "writes")

    def __init__(self) -> None:
        self.last_save_time = 0.0
        # A heap, in the order of the calls.
        self.writes: list[tuple[int, int, PendingWrite]] = []


class ThrottledWrites:
    """Releases a throttled table's writes as fast as its earlier ones are saved. Not thread-safe.

    A quota can need far more than the timeout for a full buffer, so these writes time out only when
    their table makes no progress.
    """

    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self.tables: dict[str, _TableQueue] = {}

    def add_write(self, write: PendingWrite) -> None:
        if write._throttle_time is None:
            write._throttle_time = time.monotonic()
        queue = self.tables.setdefault(write._row[0], _TableQueue())
        heapq.heappush(queue.writes, (write._id, id(write), write))

    def record_save(self, table: str) -> list[PendingWrite]:
        """Returns the writes to send."""
        self.tables[table].last_save_time = time.monotonic()
        return self._take_writes(table, _RELEASES_PER_SAVE)

    def take_probes(self) -> list[PendingWrite]:
        """Returns one write of each table, since other writers may hold its whole quota."""
        return [write for table in list(self.tables) for write in self._take_writes(table, 1)]

    def take_expired(self) -> list[PendingWrite]:
        expired = []
        min_time = time.monotonic() - self._timeout
        for table, queue in list(self.tables.items()):
            while queue.writes and queue.last_save_time <= min_time:
                if (queue.writes[0][2]._throttle_time or 0) > min_time:
                    break
                expired += self._take_writes(table, 1)
        return expired

    def take_all(self) -> list[PendingWrite]:
        tables, self.tables = self.tables, {}
        return [write for queue in tables.values() for _, _, write in queue.writes]

    def _take_writes(self, table: str, max_count: int) -> list[PendingWrite]:
        queue = self.tables[table]
        taken = [heapq.heappop(queue.writes)[2] for _ in range(min(max_count, len(queue.writes)))]
        for write in taken:
            # The queue may be empty, and so be gone, when the gateway refuses this write again.
            write._throttle_time = max(write._throttle_time or 0, queue.last_save_time)
        if not queue.writes:
            del self.tables[table]
        return taken

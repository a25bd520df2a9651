# Reads evaluated on the server

Three of 1,000 columns for 500 rows transferred 38 MB, against 148 KB with HBase. A device's latest rows needed a scan of all of them.

## Decisions

- **Columns are selected before the merge, and timestamps after it.** The first makes the merge small. A cell outside the time range still hides the one that it replaced.
- **A time range skips only the oldest runs,** by the rule of expiry. Any other run may hide a cell in the range, so the end of the range skips nothing.
- **A response is the merged version from its timestamp on,** so a plain read still copies a put's cells verbatim. It costs 8 bytes for each row, and for each cell with another timestamp.
- **A large row is read through its column index.** Rows below 256 KiB are filtered in their decoded block.
- **A batch serves only the common case,** with one barrier. A large, denied or unreadable row becomes a single get, so paging, waiting and errors exist once.

## Measurements

Three servers on one shared machine at a load average of about 40, with a warm client; medians, and bytes on the loopback interface. HBase was not run beside it.
The wide rows have 1,000 random values of 64 bytes, and the 100,000 narrow ones have one of 200.

| Call | Memtable, ms | Runs, ms | Bytes | Requests |
|---|---|---|---|---|
| 500 wide rows, whole | 247 | 182 | 37.6 MB | 13-22 |
| The same, 3 columns | 31 | 112 | 125 KB | 2 |
| A device's latest 10 of 10,000 rows | 2.2 | 1.0 | 2.8 KB | 1 |
| `getAll` of 1,000 rows | 9.3 | 6.3 | 234 KB | 3 |
| 1,000 `getAsync` | 61 | 19 | 410 KB | 1,000 |
| All narrow rows, ascending; descending | 143; 162 | 166; 175 | 23 MB | 11-14 |
| Counting them | 93 | 115 | 3.0 MB | 5-6 |
| A time range after all of them | 70 | 4.6 | 1-3 KB | 3 |

The worst case is a few columns from runs, which still reads all 37 MB. The guess was that its 75 sequential fetches dominate, but fetches of 4 MiB
instead of 512 KiB only took it from 140 to 112 ms, side by side. Untried: keeping the blocks of such scans in the cache, which long scans bypass.

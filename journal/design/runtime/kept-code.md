# Code that a review proposed to delete

A review listed three pieces as code for old programs, or as plumbing that a library has. Each was decided from its source and callers; no alternative was built or measured.

| Code | Proposal | Why it stays |
|---|---|---|
| `--legacy-export` | Delete it. | It reads stored data. An export without `_rowshard` [looks like any other CSV file](../interfaces/export-metadata.md), so without the flag its `'=1` is imported with the apostrophe. |
| `SchemaRow` | Migrate once, at the finalization. | Snapshots and backups hold tables without a schema record, and rows of `hbase:schemas`. They never change, and can be restored after the migration, so the reader would stay beside it. The coordinator, which runs migrations, also reads no rows and has no HBase classes. |
| `AsyncLogStream` | Use Logback's `AsyncAppender`. | Its 91 lines wrap `System.err`, so they also protect an event loop from a library's `printStackTrace`. They bound the buffer in bytes, and report how much they drop. The appender covers only logged events, bounds their number, and with `neverBlock` drops them silently. Nodes would also need Logback instead of `slf4j-simple`. |

## Splitting `AsyncAdmin`

It had over 1,000 lines. One object for each command group, as in `admin.getTables().createTable(...)`, would have changed about 800 calls, nearly all in simulation tests.
The groups are therefore interfaces with default methods, and `CommandRunner` has what they share: retries, at-most-once attempts and the audit of failures.

## Names that stay

The metric `rowshard_coordinator_clocks_setback_seconds` and the alert `RowshardClockSetback` are released, and renaming them would silence users' alerts. The code says *backward step*.

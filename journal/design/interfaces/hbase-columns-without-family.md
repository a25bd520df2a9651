# Columns without a family in the HBase API

## Problem

With happybase on a table that had the counter `cents`, a scan of that column returned nothing, and `counter_inc` returned 5 instead of 123. The Thrift server passes a name without a colon
as a family with an empty qualifier, so the adapter used `cents:`. A read of the whole row did fail, but Thrift hid the cause behind "Internal error".

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Show such columns in a reserved family | `counter_inc(row, b"cents")` would still create a second counter. The family is also no range of columns, so servers could not select or delete it. |
| Map the empty qualifier to the column `cents` | Changes the meaning of stored `cents:` cells. |
| Refuse a write only if the row has `cents` | Needs a read grant, and still doubles a counter that the HBase API writes first. |
| Refuse empty qualifiers in writes and conditions until the table has a descriptor, and let a read of the family meet the column | Each call fails with its cause, as an `IOException`, which Thrift passes on. |

A delete of the family `cents` leaves the column `cents`. It cannot be told from a legitimate delete of a family, and deleting more on a guess would lose data.

**Test:** `TableCallTest.columnWithoutAFamilyIsNeitherHiddenNorDoubled`.

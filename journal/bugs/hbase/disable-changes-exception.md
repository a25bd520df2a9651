# A write to a disabled table threw a plain HBaseIOException

**Found by:** A model-run attempt to break the HBase adapter's fixes.

**Symptom:** A writer that repeats its put after `TableNotEnabledException` ended when another connection disabled the table.

**Cause:** A regression from the write fences. While a cached schema permits a write, the server refuses it with `REFUSED`, which `Failures` mapped to its
default class.

**Fix:** `Failures` maps a fence's denial, by its message, to `TableNotEnabledException` or `NoSuchColumnFamilyException`.

**Test:** `SchemaChangeTest.bufferedRowFailsOnlyWhileItsTableIsDisabled` and `deletionFailsOnlyTheBufferedRowsOfItsFamily`.

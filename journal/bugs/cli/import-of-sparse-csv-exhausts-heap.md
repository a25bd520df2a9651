# Import of a sparse CSV file ran out of heap

**Found by** a model-run test of the command line and its files.

**How it showed.** 60,000 records with 1,500 columns and one value each did not fit in 256 MiB.

**Cause.** The window counted a record's cells, but retained all its fields.

**Fix.** It counts the retained record.

**Cost.** Fewer records are in flight.

**Test.** `DataFidelityTest.sparseFileIsImportedInASmallHeap`.

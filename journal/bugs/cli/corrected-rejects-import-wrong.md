# A corrected file of rejected records imported wrong values

**Found by** a model-run test of the command line and its files.

**How it showed.** Without the first import's flags, a counter became text. With them, `--charset` and `--quoting none` misread the file, which is always UTF-8 with standard quotes.

**Cause.** The file did not record the flags, and the reader obeyed flags that contradicted the file.

**Fix.** Each rejected record names its counters, encodings and key column in `_rowshard`. UTF-8's byte order mark overrides `--charset`, and `_rowshard` overrides `--quoting none`.

**Test.** `DataFidelityTest.correctedRejectsImportWithOrWithoutTheFirstFlags`.

# `export --columns` silently omitted columns

**Found by** a model-run test of the command line and its files.

**How it showed.** A name in upper-case hex, or one that the locale could not decode, selected nothing.

**Cause.** `--columns` and `--counter` were compared as text.

**Fix.** Both are compared as bytes, and the servers select the columns. Export warns of a column that no row has. Every argument of every command is checked against the locale, which also keeps different table names from becoming one.

**Test.** `DataFidelityTest.exportSelectsColumnsByTheirBytes`, `DataFidelityTest.argumentThatTheLocaleCannotDecodeIsRefused`.

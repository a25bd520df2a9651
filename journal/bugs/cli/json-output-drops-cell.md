# `get --json` printed two columns as one

**Found by** a model-run test of the command line and its files.

**How it showed.** A name with a line feed, and one with the text `\x0a`, had the same JSON key.

**Cause.** `Keys.formatForDisplay` escaped a backslash only beside a control character.

**Fix.** Text that contains an escape sequence is escaped too.

**Test.** `DataFidelityTest.columnIsNotPrintedAsTheEscapedFormOfAnother`.

# A retention above 292 years broke `table list`

**Found by** a model-run test of the command line and its files.

**How it showed.** The command exited with 70 for all tables. A longer flag was silently reduced to 292 years.

**Cause.** `DurationConverter` used nanoseconds.

**Fix.** It uses milliseconds beyond their range.

**Test.** `DataFidelityTest.retentionOfAThousandYearsIsListedAndParsed`.

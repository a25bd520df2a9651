# Exit codes hid a failed output and an unknown outcome

**Found by** a model-run test of the command line and its files.

**How it showed.** `get` into a full disk exited with 0. An import with an unknown outcome exited with 1.

**Cause.** Only `scan` and `export` checked their output, and only single writes checked their failure's status.

**Fix.** Any command whose output fails exits with 1. A single write keeps 0 and prints an error, because 1 would make a script repeat a saved increment. An unknown outcome gives 5 in `import` and `delete --prefix` too.

**Test.** `DataFidelityTest.failedOutputFailsAReadButNotASavedWrite`. The exit code 5 of those two commands has no test.

# A key that started with `-h` printed the help and exited with 0

**Found by** a model-run test of the command line and its files.

**How it showed.** `increment billing -hX9q2Lw cents=7` wrote nothing.

**Cause.** Picocli read the key as clustered short options, and reports no other error once help is requested.

**Fix.** Short options do not cluster, and help beside a positional argument exits with 2. `--` passes such a key.

**Cost.** `get fleet --help` is an error that points to `get --help`.

**Test.** `DataFidelityTest.keyIsNeverTakenForARequestForHelp`.

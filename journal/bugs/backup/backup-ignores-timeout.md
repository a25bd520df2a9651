# Backup commands ignored --timeout while their own access to the location hung

**Found by** a model-run test of the operator's tools.

**How it showed.** With the S3 store paused, `backup create --timeout 5s` failed after 92 s.

**Cause.** Only calls to servers had a timeout.

**Fix.** The command's listings, and its reads and writes of the manifest, have the same timeout.

**Cost.** A listing of the location must finish within `--timeout`.

**Test.** `BackupCommandTest.commandTimesOutWhileItCannotReadTheManifest`.

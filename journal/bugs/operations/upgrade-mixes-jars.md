# An upgrade by the manual mixed the jars of two releases

**Found by** a model-run test of the operator's procedures.

**How it showed.** Servers exited with `NoSuchMethodError`.

**Cause.** Jar names contain versions, so unpacking left the old ones on the class path.

**Fix.** The installation steps delete them, and the launcher refuses a directory with two versions of its own jar.

**Test.** `MixedInstallationTest`.

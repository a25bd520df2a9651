# A power cut after `certs` left empty certificates

**Found by** a model-run test of power losses.

**How it showed.** Ten seconds after the commands had succeeded, a power cut left `ca.crt` and `tls.crt` empty.

**Cause.** No file or directory was synced.

**Fix.** `DurableFiles` syncs each file, its directory and the parents of new directories. `ConfigFile` also syncs its rename.

**Test.** `CertificateDurabilityTest`.

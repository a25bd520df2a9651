# `backup list` showed a backup without its files as complete

**Found by:** A model-run test of the documented limits.

**Symptom:** A `create` that was deleted while it ran, and that crashed just after storing its manifest, left a `complete` backup that `verify` refused.

**Cause:** The listing read only manifests and claims.

**Fix:** It compares each manifest with a listing of the parts, and shows a shortfall as `damaged`. A completion marker would not cover late requests, older releases or files removed by hand. A bucket's listing without a body now fails, instead of counting as empty.

**Cost:** `list` lists all parts, at one request for each 1,000 in a bucket.

**Tests:** `BackupDeletionTest.backupWithoutAPartIsListedAsDamaged`, its test of late requests, and `LocationAccessTest.listingWithoutABodyIsNotEmpty`.

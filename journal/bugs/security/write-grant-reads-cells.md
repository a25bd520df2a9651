# A certificate with only a write grant read any cell

- **Found by** a model-run test of the files area, which tested grants on a cluster with TLS.
- **Symptom:** an empty append with `returnCells()` returned a cell's value without a read grant. Conditions revealed values by comparison.
- **Cause:** a server checked only the write grant, once for a batch.
- **Fix:** a compound with any condition, or one that returns appended cells, also needs the read grant. The check precedes duplicate detection, so a retry or a
  reused idempotency key repeats no stored result. Only that mutation is refused; the later ones of its batch are retried.
- **Cost:** programs that use these mutations need both grants, as does an HBase `Append` that returns results.
- **Unchanged:** an increment returned any 8-byte cell, and errors stated lengths, until the [grant `update`](../../design/security/update-grant.md). A resolve needs only the write grant, because it repeats the outcome of the session's
  own mutation, which was permitted when it ran.
- **Test:** `SecuredClusterTest.mutationThatRevealsACellNeedsTheReadGrant`.

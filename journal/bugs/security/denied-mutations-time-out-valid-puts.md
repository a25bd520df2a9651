# Denied conditional puts made permitted puts time out

- **Found by** a model-run attempt to break the client and grant fixes.
- **Symptom:** a client with only a write grant alternated 5,000 conditional and 5,000 plain puts. About 3,500 plain puts timed out on a healthy cluster.
- **Cause:** a reply denied only the first such mutation of a batch, so each took one attempt.
- **Fix:** the reply denies all such mutations of the batch, and the next attempt applies the others. The protocol is unchanged.
- **Cost:** a batch with a denied mutation takes a second attempt.
- **Test:** `SecuredClusterTest.deniedMutationsDoNotTakeOneAttemptEach`.

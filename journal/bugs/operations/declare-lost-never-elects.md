# `declare-lost` never ended the election if the second coordinator was silent

- **Found by** a model-run test of the operator's runbooks.
- **Symptom:** both running coordinators accepted six declarations, but none became active, and the command failed after 90 s.
- **Cause:** the command called the coordinators in sequence, and waited 2 s for the silent one. By then the first had started another attempt of the election, without the declaration.
- **Fix:** the command calls all coordinators at once. They [still forget a declaration](../open/late-declaration-blocks-election.md) after each attempt.
- **Cost:** none.
- **Test:** `QuorumReportTest`.

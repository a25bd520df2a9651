# The manual's repair restored expired and deleted cells, and named a refused event time

- **Found by** a model's review of the repair, and reproduced by a model-run test on real processes.
- **Symptom:** the replay after an accepted loss restored a cell past its time to live, and a row that was deleted outside the input. After the loss of an event that was 10 minutes ahead, the correction of a counter with the current time failed with `KEY_EXPIRED`.
- **Cause:** the replay consists of new writes, which get new timestamps and know only the input. The limit of `KEY_EXPIRED` follows the latest lost event time.
- **Fix:** [the procedure](../../../docs/operations/lost-disk.md#repair-after-a-loss) skips expired puts, repeats other deletes and purges, and uses an event time after the limit.
- **Test:** none, because only the manual has changed. On real processes, an event time 10 s after the limit was accepted.

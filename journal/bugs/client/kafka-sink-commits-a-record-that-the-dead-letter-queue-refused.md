# The Kafka sink committed a record that the dead-letter queue had refused

**Found by** a model-run test with an invalid record above the producer's `max.request.size`.

**How it showed.** The task kept running and committed past the record, which was in neither the table nor the queue.

**Cause.** The sink awaited the future of Connect's `ErrantRecordReporter`. With a dead-letter queue, Connect has two reporters, and
`RetryWithToleranceOperator.report` drops their futures that are already done, failed ones included. A refusal by the broker arrives later, and did stop the task.

**Fix.** A report that is done on return proves nothing, so the sink repeats it, and stops the task after ten such attempts.
Stopping after one would also stop a task whose thread was preempted until the broker had confirmed. A repetition then duplicates the record in the queue,
which happened for none of 20,000 invalid records on a busy machine.

**Test.** `ConnectIT.recordThatTheDeadLetterQueueRefusesIsNotCommitted`.

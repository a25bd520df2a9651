# Futile moves stopped puts if one holder's reads failed and the others' hung

**Found by** a model-run attempt to break [an earlier fix](unrelated-stalls-keep-unreadable-ranges.md), which caused it.

**Symptom.** Reads hung on four of five disks and failed on the fifth. 12 of 30 ranges moved and could not open, and 40% of puts timed out.

**Cause.** A holder whose reads fail at once reports no stall, so `OpenFailurePolicy` expected a new owner to read from it.

**Fix.** An open range also stays while three servers are stalled, unless it has committed runs and none of them has a stalled holder.

**Cost.** While three servers are stalled, an owner that alone cannot reach a run's healthy holders keeps the range if another holder is stalled.

**Tests.** `FailureDetectionTest.unreadableRangesStayWhileThreeServersAreStalledIncludingAHolder`. `unreadableRangesStayWhileAllTheirHoldersMayBeStalled`,
which the earlier fix had narrowed, is in its original form again.

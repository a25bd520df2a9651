# A concurrent range delete makes a put ignore a delete marker

**Found by** a model's review of `ColumnListing`. It was reproduced in a unit test only.

**Symptom.** While the listing of another mutation's column range was in memory, a put whose timestamp was below its column's flushed delete marker was stored.

**Cause.** A listing has no markers, but answered "absent" for every column of its ranges that it lacked.

**Fix.** That answer is used only for a column that has a newer cell, to which a marker does not matter.

**Test:** `ColumnRangeDeleteTest.listingDoesNotHideADeleteMarker`.

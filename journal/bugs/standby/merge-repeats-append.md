# A merge on a former primary applied an append twice

**Found by** a model-run test of features in combination.

**How it showed.** After a switchover, the former primary merged two idle ranges, of which one had once had an accepted loss. A cell became `first,second,second`.

**Cause.** The merge kept only the spans with the higher loss number. The other keys fell back to the handover's position, and read their changes again.

**Fix.** The merged cursor lists all keys of both ranges, each with the progress that is valid for its own range. That also ends the needless copy after such a merge on other standbys.

**Cost.** None.

**Test.** `StandbyCursorScenarioTest.mergeOnAFormerPrimaryAppliesEachChangeOnce`.

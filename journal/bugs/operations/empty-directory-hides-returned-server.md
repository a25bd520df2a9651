# A declared majority that first returned on empty directories lost writes in silence

**Found by** a review, and reproduced by a model-run test on real processes.

**Symptom.** A cut-off majority saved 50 rows after `--machines-are-stopped`. It restarted without its disks, and then with them. The rows were in no window, `status` was healthy, and no file was retained.

**Cause.** The registration on an empty directory ended the assertion for good, so the original directory's return counted as an ordinary restart.

**Fix.** That registration stores the assertion's loss ID and the committed metadata version. A replacement directory stores a later version before it gets the server's mark, so a marked directory with an earlier one is the original, and restores the assertion.
The manual's `cp -an` keeps the original's identity file.

**Cost.** Two fields in `RegistrationRecord`, so the fix needs cluster version 3 at the time of the first return. The extended window ends at the second return.

**Test.** `LogLeaseScenarioTest.majorityThatWasNotStoppedKeepsItsFilesAndExtendsTheReports`.

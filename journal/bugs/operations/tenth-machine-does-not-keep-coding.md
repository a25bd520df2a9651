# The advice to keep a tenth machine did not preserve erasure coding on three racks

**Found by** a model-run test of the operator area, which declared one server lost on racks of 4, 3 and 3 machines.

**Symptom.** After the loss of a machine in a rack of three, a cold run grew from 1.5 to 3 times its size, and stayed so.

**Cause.** The manual was wrong. A rack takes at most three shards, so that its loss leaves six. Racks of 4, 3 and 2 machines thus hold only eight.

**Fix.** The manual counts at most three machines in a rack, and advises four in each of three racks. The placement is unchanged.

**Cost.** Three racks need twelve machines instead of ten.

**Test.** `CodedRunScenarioTest.advisedClusterKeepsARunCodedAfterTheLossOfAHolder`.

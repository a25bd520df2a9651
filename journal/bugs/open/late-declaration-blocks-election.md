# A coordinator forgets `declare-lost` before the other one has it

- **Found by** a model-run test of the operator's runbooks.
- **Symptom:** no coordinator becomes active, if each declaration reaches the two running ones more than about a second apart. The command line [no longer causes that delay](../operations/declare-lost-never-elects.md), but a slow connection can.
- **Cause:** a declaration belongs to one attempt of the election, and an attempt that the other member does not join ends after 0.75 to 1.5 s.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: keep the declaration until a quorum forms.
- **Test:** `LossDeclarationTest.memberKeepsADeclarationUntilTheOtherHasItToo`, an expected failure.

# A standby that had copied its own loss again refused the replay after a promotion

**Found by** a model-run test of combined features.

**Symptom.** The 100 events of the loss window failed with `KEY_EXPIRED`, although the standby lacked no key.

**Cause.** `accept-loss` gave a standby's range the same bound on event times as a primary's, and the new copy did not remove it.

**Fix.** A standby's loss only raises the loss number, which starts the copy, and counts as repaired. The standby takes no write before the copy ends, unless a forced deletion adds a bound of its own.

**Cost.** None.

**Test.** `ReplayAfterLossScenarioTest.promotionAfterAStandbyHasCopiedItsLossAgain`.

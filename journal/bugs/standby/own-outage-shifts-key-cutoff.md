# After an outage of the standby, a promotion adopted a wrong key cutoff

**Found by** a model-run test of the fixes of time, on real processes with correct clocks. Both variants came from the fix that [kept a standby's own pauses](../time/clock-steps-drop-changes.md), and no release has them.

**How it showed.** All nodes of the standby were down, and it got a pause that its primary lacked.

- At cluster version 2, it copied again and was promoted. A replay of expired events counted twice.
- At version 3, the primary was lost within a key retention of the outage, and the promotion came after that retention. Events that were half a retention old failed with `KEY_EXPIRED`.

**Cause.** The pause lowers the standby's key cutoff below that of the copy, and only version 3 stores the difference. That difference included the pause. When the standby's cutoff passed the pause, it rose by its length, which a promotion then added again.

**Fix.** At version 2, the primary's pauses replace the standby's, as in 0.3.0. At version 3, the difference refers to the standby's cutoff with all pauses subtracted, which never jumps.

**Cost.** Until the finalization, a standby's keys and changes age by a gap or step that only it has confirmed.

**Test.** `StandbyOutageKeysScenarioTest`.

# A second start forgets the damage of a backup

**Found by** an audit of the limits in this journal (model-labelled), in [the check before an override](override-covered-later-loss.md). Reproduced in the simulation.

**Symptom.** A replica starts twice on a backup with a flipped bit in its last Raft log segment. `override-floor` then names no damage, and the commands after that bit are lost.

**Cause.** The first start cuts the segment at the damage, and remembers that only in memory.

**Not tried.** A durable marker, which is a new stored format.

**Test.** `TestKnownIssueSecondStartForgetsTheDamageOfABackup`.

**Later.** The [WAL archive](../../recovery-without-merging.md) closed this. `TestSecondStartRemembersTheCorruptionOfABackup` shows it.

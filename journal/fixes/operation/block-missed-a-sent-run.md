# A block missed a run that was already sent

**Found by** two independent tests of the blocks (model-labelled). In one, the sequencers were paused; in the other, they were killed, and started just after `block` had returned.

**Cause.** The shard applies blocks when it builds a run. Its caller repeats the same bytes for 5 s, a paused sequencer reads them at any later time, and `block` waits for only 2.2 s.

**Open.** Ending the repetitions when the rules change would fix the second case. The first needs the sequencer to apply the rules, or `block` to wait for the outcome of each run that was sent. `TestKnownIssueBlockMissesARunOnItsWayToTheSequencer` shows it.

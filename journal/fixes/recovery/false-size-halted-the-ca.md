# One mirror's false size halted the CA

- **Found by** an independent test of the overrides (model-labelled).
- **Symptom.** A mirror of another implementation reported a false pending size for 3 s, and the CA issued nothing until an operator acted. A false size for a closed log could not be
  dismissed, and in the last log nothing ended the halt.
- **Cause.** Every repeated claim halted, also where it could not be true. A claim for a closed log opened that log again at once, which deleted the next one from the state.
- **Fix.** A mirror that has cosigned an entry from after the history check is on this history's branch. A delayed checkpoint of a lost history names an earlier old size, so that mirror rejects it,
  and a complete archive rules out a running copy of the group. Its claim is then false. The leader commits that, so later leaders and histories treat the mirror as unresponsive until it cosigns again.
  A claim for a closed log is a plain halt, and only `recover` without `--dismiss-claim` opens the log again.
- **What it caused.** An independent test of this fix (model-labelled) made the CA sign a second root. A resumed leader still had the status "complete" from before its pause, and refuted the true sizes that
  its copy had uploaded. The archive must now accept a command after the claim. A second command shows whether the archive or a suspension has released the first.
- **Rejected.**
  - Ignoring every claim in a checked history: the mirror may have been down during the check, or a checkpoint may have been in the network.
  - Ending a halt when the mirror withdraws its claim: a mirror that has lost its disk withdraws a true one too.
  - Keeping the refutation in the leader's memory: each failover would halt.
- **Cost.** Three Raft commands when a mirror is refuted, and one when it is correct again. A mirror's first false claim still halts the CA if the archive is not complete, or if the mirror has cosigned
  nothing new since the last restart of the group, or nothing under the current leader.
- **Tests.** `TestClaimThatNoRollbackExplainsOnlyExcludesTheMirror`, `TestDelayedCheckpointOfALostHistoryHaltsDespiteACompleteArchive`, `TestClaimForAClosedLogOpensItOnlyInARecovery`,
  `TestClaimHaltsIfTheArchiveHasJustBecomeUnreachable`.

# A replayed halt raised the alert

**Found by** an independent test of seal records (model-labelled), as a lead. A restarted replica showed `halted: true` for a halt that had ended. The alert on that value pages at once.

**Cause.** The status showed the applied state, and a start replays all commands since the last flush.

**Fix.** A replica reports a halt only once it has applied its floor. Readiness would not do: it needs only one applied entry of the current term.

**Cost.** A group that restarts during a halt reports it again only after it has a leader.

**Test.** `TestRestartedReplicaReportsNoHaltThatHasEnded`.

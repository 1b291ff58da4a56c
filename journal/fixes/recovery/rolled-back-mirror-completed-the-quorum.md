# A rolled-back mirror completed the quorum of the history check

- **Found by** an independent test of rollbacks (model-labelled).
- **Symptom.** Three mirrors cosigned a certificate. The CA, its archive and one of them returned on old disks while the other two were down, and a second certificate got the same serial number.
- **Cause.** With an archive that looks complete, any 3 responses passed the check, including that of a mirror which knew that its own disk might be old.
- **Fix.** The quorum must hold without any one mirror that has restarted and is not confirmed yet. No message changes: such a mirror responds to `/checkpoint` with 503, and the leader asks for that anyway.
- **Wrong guess.** That the sequencer gets the same inputs here as after a restart beside two dead mirrors. There the three others have kept running.
- **Rejected.** Counting no unconfirmed mirror at all: after a power loss of every node, none is confirmed, so one dead mirror would need an operator.
- **Two rolled-back mirrors** remain open. No stored format can help, because every responding node then has a consistent old disk. Only a stricter quorum can, and the leader already has its inputs.
- **Cost.** If two mirrors are down, and a third restarts while the sequencer is down too, the CA waits for a fourth mirror or for `recover --without`. A mirror of another implementation always counts.
- **Tests.** `TestMirrorThatIsRolledBackWithTheArchiveCompletesNoQuorum`, `TestRestartOfEveryNodeNeedsFourMirrorsOrTheOperator`.

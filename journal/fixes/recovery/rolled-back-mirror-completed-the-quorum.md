# A rolled-back mirror completed the quorum of the history check

- **Found by** an independent test of rollbacks (model-labelled).
- **Symptom.** Three mirrors cosigned a certificate. The CA, its archive and one of them returned on old disks while the other two were down, and a second certificate got the same serial number.
- **Cause.** With an archive that looks complete, any 3 responses passed the check, including that of a mirror which knew that its own disk might be old.
- **Fix.** The quorum must hold without any one mirror that has restarted and is not confirmed yet. No message changes: such a mirror responds to `/checkpoint` with 503, and the leader asks for that anyway.
- **Wrong guess.** That the sequencer gets the same inputs here as after a restart beside two dead mirrors. There the three others have kept running.
- **Rejected.** Counting no unconfirmed mirror at all: after a power loss of every node, none is confirmed, so one dead mirror would need an operator.
- **Cost.** If two mirrors are down, and a third restarts while the sequencer is down too, the CA waits for a fourth mirror or for `recover --without`. A mirror of another implementation always counts.
- **Tests.** `TestMirrorThatIsRolledBackWithTheArchiveCompletesNoQuorum`, `TestRestartOfEveryNodeNeedsFourMirrorsOrTheOperator`.

## Why two rolled-back mirrors stay open

Compare two runs, in which mirror 1 is down and all other nodes start at once:

1. Mirrors 4 and 5 stop. The rest lose power, and nothing is lost.
2. The same, and backups are taken. Mirrors 1 to 3 then cosign one more checkpoint. The CA, its archive, its readers and mirrors 2 and 3 return from those backups.

Each node that responds has the same disk in both, so no message and no stored format can tell them apart. Only a clock could, and the length of an outage has no bound. The sequencer must therefore do the same in both.
If it waits for mirror 1, a power loss beside one dead mirror needs an operator, although the CA promises progress with 3 mirrors. That is a standard fault, whereas run 2 restores an archive, which the manual forbids,
and is outside the rollback model. The wait would also only move the limit: if mirror 1 is rolled back too, no node knows the checkpoint.

# A leader whose uploads alone failed kept leading

**Found by** an audit of the limits in this journal (model-labelled), in [the handover of leaders](../../leader-handover.md). Reproduced in the simulation.

**Symptom.** Each `add-entries` from the leader to 3 mirrors breaks off, and nothing is issued. After the leader is killed, its successor issues the order.

**Cause.** Replicas compared only their probes, which succeed. Counting failed uploads was [rejected earlier](../mirrors/probe-missed-mirror-that-cannot-cosign.md): a follower makes none, so
a fault of the mirrors would cause handovers without end.

**Fix.** A leader that has lacked a quorum for 20 s through failed requests, while its probes had one, is unfit for a minute. That doubles up to 16 minutes until it certifies a round.
The same holds if it cannot read the `monitoring_url`s for its rollback check, which no probe visits.

| Option | Why it lost |
|---|---|
| Unfit only while it leads and fails, with the group's backoff | That backoff ends after 5 s without a fitter follower, and each new leader looks fit for 20 s. A preferred replica would also return at once. |
| Unfit until some leader certifies a round | If the mirrors were at fault and then only the last leader's path stays broken, no replica is ever fitter. |
| Any stalled round, with or without errors | A handover would restart the one long upload with which a [Tessera mirror](../../foreign-mirror-uploads.md) catches up. |
| The cause that failed probes use | A replica that reaches no mirror now must rank below one that failed minutes ago. |
| Followers send test uploads | An empty one says nothing about large ones, and only the leader has signed checkpoints. |

**Numbers**, in the simulation. The order is issued within 30 s. If every leader's uploads fail, 8 minutes have 8 handovers, at growing intervals.

**Cost.** With a lasting fault of the preferred replica, issuance pauses for about 23 s each time its penalty ends.

**Tests.** `TestLeaderWhoseUploadsAloneFailHandsOver`, `TestHandoversBecomeRareWhileEveryLeadersUploadsFail`.

# Open: a leader whose uploads alone fail keeps leading

**Found by** an audit of the limits in this journal (model-labelled), in [the handover of leaders](leader-handover.md). Reproduced in the simulation.

**Symptom.** Each `add-entries` from the leader to 3 mirrors breaks off, and nothing is issued. After the leader is killed, its successor issues the order.

**Cause.** Replicas compare only their probes, which succeed.

**Not tried.** Counting failed uploads was [rejected earlier](probe-missed-mirror-that-cannot-cosign.md): a follower makes none, so a fault of the mirrors would cause handovers without end.

**Test.** `TestKnownIssueLeaderWhoseUploadsAloneFailKeepsLeading`.

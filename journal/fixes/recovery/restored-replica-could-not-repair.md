# A restored replica could not repair its log

**Found by** an independent test of the operator's tools (model-labelled).

**Symptom.** With one changed bit in a batch file of the sequencer's backup, `override-floor` succeeded and the group never got a leader.

**Cause.** The restored replica repaired only from the other replicas, which were empty and waited for its copy.

**Fix.** A repair also tries the readers. What they send is verified against the replica's own tree, and a record that crosses the bounds of the
damaged file is refused.

**Test.** `TestReplicaWithoutPeersRepairsFromAReader`.

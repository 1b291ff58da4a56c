# A mirror waited for a segment that everybody had pruned

**Found by** an independent test of mirrors and storage (model-labelled).

**Symptom.** A mirror said "repairing 1 damaged segments" and never signed again: after a bit flip in a segment that the others
had pruned, on an old disk whose archived objects it had deleted since, and after the loss of its manifest.

**Cause.** Damage stopped signatures; pruning, the way past such a segment, takes its time from the cosigned entries. A missing
manifest was written anew with minimum index 0, which made every pruned segment a damaged one.

**Fix.** A damaged segment for which the CA answers 410, and which no peer supplies, no longer stops signatures or the floor.
The CA gains nothing by lying: it cannot cause the damage, and the mirror has seen the entries. A store that lacks both its
manifest and its first segment is corrupt, and is set aside.

**Rejected.** Taking the time from the stored entries: it does nothing for a mirror that keeps entries longer than the CA.

**Tests.** `TestCorruptionThatTheCAHasPrunedDoesNotStopAMirror`, `TestMissingManifestOfAPrunedStoreIsCorruption`.

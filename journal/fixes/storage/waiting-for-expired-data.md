# Copies and repairs waited for data that was rightly gone

**Found by** an independent test of mirrors and storage (model-labelled).

**Symptom.** A sequencer replica that had lost its log store stayed at "copying missing data from other replicas" if a landmark
deleted batch records meanwhile. A reader repaired no segment at all while its lowest damaged one was pruned on the sequencer.

**Cause.** A peer reported expired or pruned data as "unavailable", and the replica repeated the fetch for its old state without
logging the error. `Copier.Repair` always took the first damaged file, and asked only the sequencer.

**Fix.** A peer answers a request for expired records with the end of those, and the copy or repair continues there. That keeps
the replica's Raft log. A target that the peer has pruned is `ErrPruned`, upon which the replica takes a snapshot. Repairs take
turns, and segments also come from mirrors and other readers.

**Also found.** A damaged batch file could not be repaired once its first record had expired: peers have other file boundaries,
and the entries that verify the record may be pruned. It is now written again from the first unexpired record.

**Rejected.** Treating expired records as a damaged disk: a snapshot's copy that outlasts one landmark would then start again
for ever.

**Cost.** One new field in `BatchesRequest` and one in `BatchList`.

**Tests.** `TestCopySkipsRecordsThatHaveExpiredSinceItsTarget`, `TestCopyReportsAPrunedTarget`,
`TestReplicaWithoutItsLogStoreRecoversAfterItsPeersHavePruned`, `TestRepairOfAFileWhoseStartHasExpired`,
`TestPrunedSegmentBlocksNoOtherRepair`.

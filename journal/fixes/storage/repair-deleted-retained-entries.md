# A repair deleted entries that the node's policy retains

- **Found by** an independent test of the mirrors and their storage (model-labelled).
- **Symptom.** A node with a retention of 10 years lost its disk, started at the CA's minimum index, and deleted all earlier objects in its bucket. A sequencer replica with a corrupt
  state deleted its intact log, and the stores that were set aside beside it. A node that had copied the log again under a longer policy pruned up to its bucket's old record once one object was missing.
- **Cause.** The deletion of objects followed the minimum index, whether the policy or a skip had set it. The replica removed the root of its log store.
- **Fix.** The retention file records the end of the last skip. Objects are deleted only once the policy has pruned a segment after it, whose entries are later than all of theirs.
  The replica moves its tile stores aside if its policy may keep more than its peers'. The bucket's record is lowered before an earlier segment is uploaded, and prunes only segments that are missing.
- **Rejected.** Leaving those objects to the operator: every lost disk would leak up to a retention period of them. Adopting them again: the manifest cannot lower the minimum index.
- **Cost.** After a skip, earlier objects stay for one more retention period. They are not served.
- **Tests.** `TestSkipOfAnEmptiedStoreDeletesNoObject`, `TestDiscardKeepsWhatOnlyTheOperatorDeletes`, `TestOutdatedArchivedMinimumPrunesNoStoredSegment`.

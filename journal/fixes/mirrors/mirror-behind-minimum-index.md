# A mirror behind the CA's minimum index never recovered

**Found by** a review of the promises, and reproduced by an independent test of mirrors and storage (both model-labelled).

**Symptom.** With pruning, an emptied mirror stayed out of the quorum until its operator set `minimum_indexes`; three stopped
issuance. For a mirror that lagged, that procedure failed too, even with an empty disk, until the sequencer's leader changed.

**Causes.**
- The CA can only upload what it has, and the mirror asked nobody else.
- A join left the pending checkpoint at a pruned size, from which the CA has no consistency proof.
- The uploader kept that size. Its request failed before it was sent, so no 409 could correct it.

**Fix.** When the CA announces a checkpoint and uploads nothing for 3 s, maintenance copies segments from any source that has
them, and otherwise skips on the word of the CA and enough peers. A separate, repeatable step then adopts the source's
checkpoint as pending. The uploader asks the mirror again after `ErrPruned`.

**Rejected.**
- The CA's 410 alone, or the dates of the first remaining entries: the CA controls both, so it could hide entries.
- One threshold. Half of the peers lets three emptied mirrors recover. But two mirrors that followed another branch for 42
  days would then overrule the three that cosigned the first, so a mirror whose own checkpoint is pruned needs a majority.

**Cost.** A CA and two colluding mirrors of five can hide entries from an *empty* mirror; it took three before. The first release
promised both that only the operator makes a mirror skip and that an emptied mirror recovers without one. With pruning, only one can hold.

**Four emptied mirrors,** or three on disks older than the retention period, still needed an operator. This file said that empty disks look exactly like
a new log whose first entries the CA hides. They do not: the CA's checkpoint has the cosignatures of three mirrors, and a mirror's key survives its disk.
A mirror now skips entries of a tree that it has cosigned, and those three then confirm the skip for the others. Letting empty peers abstain was
rejected: on a new log, the CA would need only one colluding mirror. A CA that claims early pruning can make such a mirror forgo entries that it
once checked, but only if no peer serves them, and one confirms the claim or 10 minutes pass or none is silent.

**Tests.** `TestFourEmptiedMirrorsOfAPrunedLogRecover`, `TestMirrorSkipsEntriesThatItHasCosigned`, `TestMirrorBehindTheMinimumIndexRecovers`, `TestMirrorSkipsNothingOnTheWordOfTooFew`,
`TestSkipPreservesTheEntriesOfAStoreThatIsNeverPruned`.

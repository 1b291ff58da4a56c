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

**Cost.** A CA and two colluding mirrors of five can hide entries from an *empty* mirror; it took three before. Four emptied
mirrors, or three on disks older than the retention period, still need an operator: to a mirror, five empty disks look exactly
like a new log whose first entries the CA hides.

**Tests.** `TestMirrorBehindTheMinimumIndexRecovers`, `TestMirrorSkipsNothingOnTheWordOfTooFew`,
`TestSkipPreservesTheEntriesOfAStoreThatIsNeverPruned`.

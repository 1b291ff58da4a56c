# One CA filled the disk, or blocked the list, for the others

- **Found by** an independent test of the mirrors and their storage (model-labelled).
- **Symptom.** A CA over its share of the disk filled it with one long upload, or the mirror downloaded its log instead. One changed key in `cosigners.json` failed the whole reload.
- **Cause.** Only the start of an upload checked the share. The reload treated a listed key like one of the operator's own tables.
- **Fix.** [Every write](../../mirror-write-path.md) checks the share, and the mirror reports that it has stopped cosigning. A listed CA keeps its earlier key, with a warning. A `safe_to_prune_before` of
  `null` counts as absent, where it removed the CA. A sequencer that is not in the list warns that it cannot tell which mirrors are its operator's.
- **Cost.** None.
- **Tests.** `TestLargestCADoesNotFillTheDiskForOthers`, `TestChangedKeyOfAListedCAAffectsNoOther`, `TestPruningLimitFollowsTheCosignerList`.

# A log that was abandoned below the mirrors' size gains no cosignature

- **Found by** an independent test of the runbook (model-labelled).
- **Symptom.** After `next-log --abandon --accept-data-loss` and a mirror's replacement, a first `mtca snapshot` warns that log 1 is not trusted, and exits with 0.
- **Cause.** [Later cosignatures](closed-log-cosignatures.md) need an upload of the last checkpoint, and a mirror never cosigns a smaller tree than it has.
- **Not built.** The sequencer cannot publish the mirrors' larger tree without its entries. Keeping every cosignature of every round would change the stored checkpoints.
- **Test.** `TestKnownIssueLogAbandonedBelowTheMirrorsGainsNoCosignature`.

**Later.** The [WAL archive](../../recovery-without-merging.md) closed this. `TestArchiveLeavesNoLogBelowTheMirrors` shows it.

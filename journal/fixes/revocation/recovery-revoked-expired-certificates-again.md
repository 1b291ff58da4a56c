# A recovery revoked expired certificates again

**Found by** an independent test of the operator's tools (model-labelled). After the sequencer's `recover`, a certificate that was revoked for `keyCompromise` and had long expired got a second `certificate-revoked` record,
and another after each further recovery.

**Cause.** The readers had deleted the revocation, but the restored sequencer kept its backup's index below which revocations are deleted. It thus took the certificate for unrevoked, and the search for the restored
blocked keys revoked it. For the same reason, a CRL would not have listed such a certificate after a correction of clocks that had been ahead.

**Fix.** The last step of the restore repeats the readers' deletions, for the restored log and all earlier ones. It is a trailing field, so stored commands replay as before. A log that has forked from the readers' omits
the step, because their indexes may belong to other entries. Skipping expired entries in the search would have depended on the clocks, and left the CRLs wrong.

**Test.** `TestRestoreKeepsTheDeletionOfRevocations`.

# A shard's restore made later certificates irrevocable

**Found by** independent tests of the operator's tools and of revocation (model-labelled). A certificate from after the backup still verified, but got
404 for revocation by its key, for renewal information and for `replaces`.

**Cause.** The frontend took the entry from the shard's issuance record, although the log has the names, the validity and the key's hash.

**Fix.** The entry comes from a reader. The shard supplies only the account, the order and the evidence, and its record counts only if it has the
logged entry. So a null entry has no renewal information, and revocation by the key and renewal information need no shard.

**Cost.** Each lookup reads an entry and its proofs at a reader instead of a record at a shard.

**What stays lost.** Accounts, key changes, deactivations, orders and evidence that existed only on the lost disks cannot return; keeping a second copy is a
continuous backup, which the CA does not have. A replaced key or deactivated account therefore works again, but needs new validations.

**Tests.** `TestCertificatesThatARestoredShardIsMissingAreRevocableAndRenewable`, `TestIssuanceRecordMustMatchTheLoggedEntry`.

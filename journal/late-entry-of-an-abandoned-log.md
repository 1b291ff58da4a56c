# Open: a late entry of an abandoned log is not revoked

- **Found by** an independent test of restores (model-labelled).
- **Symptom.** An entry was sealed, and first signed 10 hours later, after `next-log --abandon`. Its order was invalid, but no CRL listed it.
- **Cause.** The deadline check covers only the current log. No certificate can be built, because no published subtree signature and no landmark covers the entry.
- **Considered, not built.** The same check before the abandoned entries are published. After a restore those may have been delivered, and the exemption for that is one serial number, which the next log overwrites.
  Their revocations would also never be deleted, because only landmarks expire them.
- **Test.** `TestKnownIssueLateEntryOfAnAbandonedLogIsNotRevoked`.

# A download ended a day before its order

**Found by** a comparison of the manual's promises (model-labelled). An order was readable with its certificate for 10 days, but the batch record that the standalone form needs was deleted after 9.

**Cause.** A landmark expires 7 days after its allocation, and the state machine kept its records for 2 more.

**Wrong guess.** That the tenth day needs another constant in the state machine, on which versions would disagree. The manual was weakened instead.

**Fix.** A landmark's command has since gained a limit on deletion, which the leader chooses. It now stays at least 25 hours behind the clock.

**Cost.** Batch records and revocations take 12% more space, and the revocation list names an expired certificate for a day longer. While a replica of the first release runs, the 9 days apply.

**Test.** `TestBatchRecordsOutlastTheirOrders`. `TestCRLRejectsCertificatesWhoseRevocationsAreDeleted` now waits 11 days for the deletion.

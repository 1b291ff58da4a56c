# Downloads of an archived certificate stopped all deliveries

**Found by** an independent test of the core (model-labelled). While the bucket was silent, two downloads a second of one archived certificate made every new certificate's download fail.

**Cause.** All proofs shared a reader's few workers, and an archived one held its worker for the bucket's timeout of 10 s. Look-ups had the same flaw.

**Fix.** Reads of archived entries have their own queue and workers.

**Cost.** 64 idle goroutines. Beyond 4,096 waiting reads of the archive, the answer is 503.

**Test.** `TestReadsOfAnUnresponsiveArchiveDelayNoLocalRead`.

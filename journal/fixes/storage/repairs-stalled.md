# Repairs waited for a paused source, or stopped after a failed write

- **Found by** an independent test of the mirrors and their storage (model-labelled).
- **Symptom.** With one reader paused, a mirror needed 30 s more for each segment. A reader of an idle log repaired nothing after its `segments` directory was deleted.
- **Cause.** Each repair started with the first source. A failed write stops a tile store until its owner recovers it, and owners noticed that only at their own next write.
- **Fix.** A repair starts with the source that last succeeded. The reader, the mirror and the sequencer each also look for a failure of a repair.
- **Cost.** A reader whose repair cannot write is not ready until it can.
- **Tests.** `TestRepairTriesAFailingSourceOnlyOnce`, `TestIdleReaderRepairsAfterAFailedWrite`.

# A refusal under a lower limit erased counts

**Found by** an independent check of recorded histories (model-labelled). While one frontend had a limit of 20 and the other still 5, all 50 orders were issued.

**Cause.** To keep a lowered limit from blocking a subject for many periods, every check stored the count as at most that limit plus one.

**Fix.** No check lowers a count. The events beyond a lowered limit expire at the rate of the earlier one, which bounds the wait by the earlier period.

**Cost.** A subject that is far above a lowered limit waits for up to that period, instead of two intervals.

**Test.** `TestRejectionUnderALowerLimitKeepsTheCounts`.

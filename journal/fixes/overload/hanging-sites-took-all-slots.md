# Hanging sites rejected and delayed the orders of others

**Found by** [the storm](../../storm-table-1.md) on separate machines, in which an eighth of the sites failed: 3.0 million orders were rejected for "too many validations", and each certificate cost up to 44 reads of an authorization.

**Cause.** A validation occupied one of `RLIMIT_NOFILE`/4 slots from its first lookup to its last retry, and those older than 2 s could have three quarters of them. The last quarter was less than the new validations
need (about 1,900 of 5,000), so new orders were rejected. A healthy validation that found no slot, or took over 2 s, then competed with the broken ones until its client gave up. Each held poll read the shard every 0.5 s,
and one without a slot returned at once and came back after a second.

**Fix.** Only an open connection counts against the descriptors. One that is open for 2 s needs a slot of the slow half, and checks have `max_concurrent` slots of their own. A poll at the frontend that started the validation waits for that job, without a further read.
Any other poll, also one without a slot, waits in `AwaitValidation` or `AwaitChecks` at the shard, for 2 s at a time, because an attempt of a call lasts at most 3 s.

| Rejected option | Why |
|---|---|
| Cancel the oldest check for a new one | No broken site would get its result during the overload. |
| A retry needs a slow slot from its dial | The last attempt follows a pause, so it would lose its slot and with it the whole period. |
| Postpone polls once they occupy a quarter of the connections | Built and removed. In one paired run with a stall of 15 s, 83 orders lost their connection instead of 84. |

**Result.** One frontend with a tenth of the storm's rate and descriptors (165/s, 2,000), an eighth of the sites hanging, and 3 mirrors paused for 10 of 50 s. Three paired runs on 2 busy cores each, with an order timeout of 20 s:

| Of 6,976 valid orders | Before | After |
|---|---|---|
| Rejected | 564, 453, 521 | 0, 0, 0 |
| Timed out | 490, 230, 342 | 1, 0, 0 |
| Connection errors, at the listener's limit | 21, 0, 0 | 48, 10, 12 |
| Within 10 s, the pause included | 70.7, 80.2, 77.4% | 85.8, 88.9, 89.0% |
| Reads of authorizations, thousands | 96.6, 94.8, 97.1 | 63.4, 65.5, 64.9 |

The rate of 3,600/s after the storm's cut did not reproduce, so it probably needed the generators' own failure. With the fix, a run at 400/s was back at its rate within 3 s of the pause.

**Cost.** At that share of hanging sites their half is full, so 490 of about 1,200 failing orders had no result within 40 s, against about 110 and 90 rejections before. A frontend can have 16,384 checks instead of 5,000, each with a goroutine.

**Tests.** `TestHangingSitesLeaveSocketsForSlowHealthySites`, `TestWaitForALookupOrARetryTakesNoSocketSlot`, `TestPollOfAValidationAtItsOwnFrontendReadsOnce`, `TestPollOfAResumedValidationWaitsAtTheShard`, `TestReadWaitsOnlyForAStartedValidation`.

# Rate limits lapsed

> The shards [now count the limits](../../rate-limits-in-shards.md).

**Found by** earlier fault tests, a review of the documented limits and an independent test of ACME (all model-labelled). With one of three frontends
stopped, a third of the names got 12 certificates under a limit of 5. A restart forgot that frontend's counts, all concurrent requests passed a limit,
and lowering a limit reset its counts.

**Cause.** One frontend counted each subject, after the event, under a key that included the limit. The others only learned when it was reached.

**Fix.** Two frontends count each subject, selected by rendezvous hashing among those that answer. Before an event, the first one sets one event of the allowance
aside, until the outcome arrives or 45 s pass. A request that only such holds prevent waits, since a 429 could be wrong. A frontend copies its counts from
the others when it starts, when it inherits subjects, and before one whose call has failed asks it again. A count stores its rate, and is rescaled.
Each frontend also saves its counts every minute and when it stops.

Counting in the shards would lose nothing when both owners crash. It was rejected on paper: three more Raft writes per order, each on another shard.

**Cost.** Three more rounds of calls per order. With `mtca-sim load --dev --rate 4000 --duration 15s` on 32 cores, the medians of three runs were 1,365 instead
of 1,296 µs of CPU per certificate, which is within the noise, and a p50 of 0.40 instead of 0.37 s. The table takes 48 instead of 36 MiB. A frontend that stops
responding delays the requests that ask it by up to 1 s. During an upgrade, frontends of the two versions count separately.

**What remains.** Frontends that cannot reach each other count separately (`TestKnownIssuePartitionedFrontendsCountSeparately`). Among frontends alone that cannot be fixed: one frontend
suffices for progress, and cannot tell dead peers from peers that are cut off and spend the same allowance. It must either grant the allowance or refuse requests below the limit.
Only a majority can decide, which means the counting in the shards above. That was not built: besides its writes, it makes each order depend on three more shards. With k sides, a subject gets at most k times its limit.

**Attempt.** I built a 503 for a frontend that reaches no majority of the frontends. With one of two stopped, the other refused orders (`TestRateLimitsApplyWhileFrontendsRestartAndStop`), so a rolling restart
would fail orders. The known issue's test still showed its sixth event, because a frontend that owns the subject answers before a probe finds the partition. It was not kept.

**Tests.** `TestConcurrentRequestsDoNotPassALimit`, `TestRateLimitsApplyWhileFrontendsRestartAndStop`, `TestCountsSurviveTheLossOfOneFrontendAtATime`,
`TestFrontendThatWasCutOffLearnsTheMissedCounts`, `TestEventsInProgressReserveTheAllowance`, `TestChangedLimitKeepsTheCounts`,
`TestRateLimitsApplyAfterARestartOfAllFrontends`.

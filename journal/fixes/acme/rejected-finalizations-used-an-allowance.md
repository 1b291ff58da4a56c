# Two rejected finalizations used an allowance

**Found by** an independent test of orders and rate limits (model-labelled). An order with a full and an unused domain was finalized at two frontends at once. Both got 429, and the unused domain lost an event each time.

**Cause.** A second job's charge made the receipt permanent, so both refunds were ignored. The reverse mistake was in reservations: the first copy of a validation to end released the
reservation of both.

**Fix.** A receipt has the sum of its jobs, and from the second job on each has a record of its own. The last refund removes the event or the reservation. Commands of earlier releases lack
`TracksJobs` and keep their effect, because replicas may apply one command with different releases.

**Failed attempt.** Marking a reservation as shared at its second request needs no record at the first. But a repeated request then blocks the refund for a minute.

**Cost.** A reservation writes one more record, and deletes it at its end. A renewal has none.

**Test.** `TestEventCountsOnceAndItsLastJobRefundsIt`, `TestReservationOutlastsTheFirstOfTwoJobs`, `TestCommandsOfAnEarlierReleaseKeepTheChargeOfTwoJobs`.

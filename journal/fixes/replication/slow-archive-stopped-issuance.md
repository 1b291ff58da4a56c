# A slow archive stopped issuance

**Found by** an independent test of replication (model-labelled). With an fsync of 1 s on the archive node, 0 of 20 orders finished, and the status was healthy.

**Cause.** Only a call of 1.8 s caused a suspension, and an order needs about 25 calls in sequence.

**Fix.** The leader sums the latency above 250 ms, announces the suspension in the archive, and reports the latency; see [the design](../../archive-suspension.md).
20 of 20 orders finish within 10 s.

**Cost.** A store whose appends usually take over 250 ms stays suspended, so it is no complete backup, unless the operator raises `max_latency`. The leader probes it with up to 4 empty entries a second.

An independent test (model-labelled) then stalled orders with a `max_latency` of 1 s, so the cluster file allows at most 700 ms. A suspended archive needs nothing to stay nearly current: with appends of 0.3 to 8 s,
a restore loses only the commands of the last two (`TestSlowArchiveIsMissingOnlyTheCommandsOfTwoAppends`).

**Why it cannot be a complete backup.** A response that precedes its append can be lost with the disks, so a complete archive adds its latency to each of an order's 25 or so sequential calls. At 400 ms those alone are the 10 s
that an order may take. `max_latency` leaves the choice between the two promises to the operator, and the status reports which one is broken.

Fewer calls would move that limit, but not remove it. An order has at least four steps that each depend on the response to the last, and that a loss must not undo: its creation, its validation, its finalization, and the seal before
the CA signs. With appends of 2.5 s those alone take 10 s. So at that latency, no design has both a complete archive and 99% of the orders within 10 s. Between 0.7 and 2.5 s a design with overlapping appends might, but each append
names its predecessor's tag and is conditional on it, which is what fences a copy.

**Side effect.** The changed timing showed that a leader waited 0.2 s before it acted on corruption, and forgot it if its term ended meanwhile. It now acts at once.

**Tests.** `TestSlowArchiveIsSuspendedUntilItIsFast`, `TestModerateLatencyAndSingleStallsCauseNoSuspension`.

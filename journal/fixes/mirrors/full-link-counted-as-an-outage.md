# Uploads on a full link were aborted as stalled

**Found by** [a storm on separate machines](../../storm-table-2.md), whose mirror with 10 Mbit/s ended 556,000 entries behind.

**Cause.** The [check of the path](mirror-path-outage.md) took one failed connection attempt for an outage. A full link drops both of its SYNs, or delays them beyond 1.5 s. The upload counted as stalled meanwhile,
because its body was waiting in the socket's buffer. The next attempt that succeeded aborted it.

**Fix.** An outage also requires that no connection to the mirror has received data or an acknowledgment during the attempt. Linux reports that in `TCP_INFO`; other systems keep the earlier rule.
An outage that begins during a check is found by the next one, up to 1.75 s later.

**Reproduction.** A rate limit on the loopback interface showed nothing, even with competing connections, because the kernel slows local senders before their queue overflows. Neither did `experiments/lognetwork` by itself.
It did with 8 competing connections on the slow mirror's link and an MTU of 9,000. In runs of 42 s at 8,000 entries/s, side by side, with queues of 0.2 and 2 s, the earlier program aborted an upload in both, and this one in neither.

A link that carries less than the log's rate still leaves its mirror behind. A storm needs about 40 Mbit/s.

**Test.** `TestRequestOnAFullLinkIsNotAborted`.

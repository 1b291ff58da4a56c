# Leaders handed over without end when all disks were slow

**Found by** an independent test of clients' histories (model-labelled). With 1.7 s per fsync on all replicas of a group, no order finished
within 60 s. With 1.3 s, all did.

**Cause.** A leader handed over after any log write of 1.5 s, without comparing disks. Each election costs several more such writes.

The same test suspected handovers, in a group of 5, to a replica that reaches only the leader. In the simulator that replica deposed the
leader and lost its election: 6 terms in a minute as the preferred replica of an idle group, and 14 in two minutes as the fittest.

**Fix.** A stalled write must have lasted twice the follower's latency. Slow disks keep a group from counting as busy, so a slow write now also
starts the probes that the latency needs. A replica of a group of 5 whose probes find no quorum reports that as a cause, and receives no handover.

**Options that lost.** The shared backoff of handovers would delay the answer to a stalled disk after every overload. Two new fields in each
heartbeat worked, but exceeded the byte bound of `TestFollowerWithAStalledDiskCostsBoundedResources`.

**Cost.** Idle groups of 5 probe their peers every 3 s. A follower whose last writes were slow is chosen later.

**Tests.** `TestLeaderStaysIfAllWritesStall`, `TestLeaderDoesNotTransferToAReplicaWithoutAQuorum`.

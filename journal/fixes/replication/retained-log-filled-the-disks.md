# The log that was kept for a dead replica filled the others' disks

**Found by** an independent test of the fixes (model-labelled). With disks of 850 MiB and 50,000 entries/s, it killed one sequencer replica. After about 88 s both others
halted with ENOSPC and 450 MiB of Raft log. They were still halted 11 minutes later, and after the dead replica had returned.

**Cause.** The [retention for a replica that is down](replica-copied-one-snapshot-after-another.md) ignored free space. All survivors keep the same log, so equal disks fill at the
same time. A halted replica cannot compact its log, because opening its files needs space.

**Fix.** A replica keeps nothing beyond `RetainedLogBytes` while its disk has less than 2 GiB available, or `GetDiskUsage` fails.

- The threshold is absolute. A share of the disk would end the retention on a large disk that has ample space.
- Replicas on one disk need no coordination, since each sees the same free space at its next tick.
- The event loop calls `statfs` itself, at most once a tick and only when it would keep more than `RetainedLogBytes`. A call took 3 µs, measured from Python.
- The simulated disk reports a constant 1 TiB instead of an error, so the simulation still covers the retention and stays deterministic.

In one run of the same scenario, no replica halted in 100 s of load. After 88 s each survivor had at most 258 MiB of log and 207 MiB free.

**Test.** `TestLogIsNotKeptForADeadReplicaWhileDiskSpaceIsLow`.

**Cost.** Below the threshold the log is not kept for a running download or a lagging archive either. A replica whose download takes longer than 256 MiB of log then
needs another snapshot. A disk that fills for another reason still halts its replica.

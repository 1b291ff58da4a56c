# Injecting faults into real processes

## Problem

Fault tests need partitions, slow links and bad disks on one machine, without a hook in the product and, where possible,
without root. They must also record every signature that the CA sends.

## Options

None of the rejected options was built, so they have no figures.

| Fault | Chosen | Rejected |
|---|---|---|
| Partition, slow link | One TCP proxy per ordered pair of nodes, through per-node configuration files | Network namespaces need root and Linux. They also turn a one-way loss into a two-way stall, because TCP's acknowledgements are lost. |
| Slow disk | `fsfreeze` in a duty cycle on a loop-mounted ext4 volume | I/O throttling differs between cgroup versions, and on a shared ext4 journal it stalls other processes too. |
| Full disk | `fallocate` on that volume, which takes no real space | A size-limited tmpfs makes fsync free. |
| Power loss | `EXT4_IOC_SHUTDOWN` without a journal flush | SIGKILL keeps unsynchronized writes. |

A blocked link holds bytes and delivers them afterwards, so every partition also tests delayed messages. The recording
proxy is on the sequencer's side of the link, so it sees the signatures that a partition keeps from the mirror.

The history is a `gob` stream: no parser or generated code of its own, and under 125 bytes per order. An order is tied to
its leaf by the hash of its key, which is new for each order. In a run of 1.07 million orders the clients' file had
251 MB, including the sampled certificates and later reads, and each mirror's file 91 MB.

## What it found

| Run | Finding | Fix |
|---|---|---|
| `bad-disks` | A flipped bit in `owner.json` made a node exit at every start. | The stamp has a checksum, and one flipped bit is repaired. |
| `old-disks` | With the machine's ephemeral ports exhausted, `bind` failed during validation, and 1,345 correct orders became invalid. | Validation no longer binds before it connects. The run had passed, so a criterion for such orders was added. |
| Overload | TLS handshakes bypassed admission control. | [admission-control.md](admission-control.md) |
| `sequencer-kills`, `slow-mirror` | The harness starved its own proxies, and the first runs of both were aborted with almost no deliveries. | [load-generator.md](load-generator.md) |

The first full `mirror-outage` run, before that last fix and at a load average of 130, issued nothing during the outage
and regained its rate in 2.9 s, but failed two criteria: 22 requests were unanswered after 8 s, and a frontend's memory
stepped from 588 to 713 MiB. Scrapes of every node timed out during that run, and memory had been flat for 400 s before.

## Runs on the busy machine

These runs shared all cores with other jobs:

- `sequencer-kills` at 1,000/s was started four times and never finished. Twice the harness starved its proxies. The
  third run was healthy for about 100 s and then lost its CPU and memory to other jobs; the fourth, at a load average of
  150, fell to about 100 certificates/s and was stopped after 89 kills. The run that finished used 200/s.
- `slow-mirror` was stopped three times, the last time because the machine ran out of memory; until the load average rose
  above 130, that run had a p99 of about 1 s in each second. `leader-faults` was stopped once, at a load average of 180.
- `random` and `bad-disks` each contain a gap of more than 200 s, while another job had exhausted the machine's memory.
- The second `mirror-outage` run left 243,917 requests unanswered, against 22 in the first. Between them the frontend got
  its connection gate, which takes a starved process for a saturated one and leaves connections in the backlog.
- The first `random --volumes` run failed because a power loss dropped the injector's own unsynchronized copy of a data
  directory. The injector now synchronizes the volume after each change.
- After many kills, a restarted sequencer replica was seen replaying its Raft log from entry 5,690 of 195,513.

## Runs on 5 cores of their own

docs/performance.md has the last run of each scenario. The others:

- `sequencer-kills` failed again, with a gap of 3.20 s in 1 of 200 kills. The logs showed both survivors forgetting the leader in the same
  millisecond, and two terms without a winner. Their ticks were in phase, so they drew the same of 4 jitter values, granted each other's
  pre-vote and split the vote, twice. A replica now drops the pre-vote of an equal peer with a higher ID during the tick in which it
  campaigned itself. In a test with aligned ticks, 11 of 40 elections were split before and none after; the longest gap fell to 1.56 s.
  A first version of that test did not align the ticks, and passed without the fix.
- `slow-mirror` failed with a p99 of 2.59 s. Four scenarios had started together, and all four nearly stopped for 6 s at their first
  fault, when each opened 5,000 connections and the load average reached 160. The passing run had the new gate and started alone, so
  it does not show which of the two mattered.
- One `mirror-outage` run was stopped after a minute to free its cores, because the gate was about to change.
- `empty-disks` and `old-disks` ran before the gate changed, and `random` before stale handshakes were served newest first.

## Incidents of other operators

Each test runs on a cluster under load, and ends with `mtca-sim check`.

| Incident | Fault | Test |
|---|---|---|
| Venafi log, 2017 | Every CA node returns from a backup. | `TestIncidentEveryCANodeRestoredFromBackup` |
| Yeti 2022 | A bit flips in the newest stored entries, or on the way to a mirror. | `TestIncidentFlippedBitInNewestStoredEntries`, `TestIncidentUploadEncoding` |
| Raio | Writes fail, and fail again during the recovery. | `TestIncidentWriteErrorsDuringRecovery` |
| Mammoth2024h1 | The disks of the leaders, and then of 3 mirrors, are full. | `TestIncidentFullDisks` |
| Nessie 2025 | At least 3 times the capacity is offered while a mirror is paused for 30 s. | `TestIncidentOverloadWithDelayedMirror`, scenario *overload-delayed-mirror* |
| Sunlight | A leader resumes after its successor has issued 1,000 certificates. | `TestIncidentPausedLeaderResumes` |
| Tessera | One mirror misses requests and another's responses are lost; then the quorum needs both. | `TestIncidentMirrorsMissRequestsAndResponses` |
| Azul | The other side encodes `add-entries` from the specification alone. | `TestIncidentUploadEncoding` |
| Boulder | Two frontends finalize one order and crash. | `TestIncidentConcurrentFinalizationAndFrontendCrash` |
| etcd | An erased and a lagging replica are the only ones left. | `TestIncidentErasedReplicaAndLaggingReplica` |
| etcd | A deposed leader gets the requests of a deactivated account. | `TestIncidentFormerLeaderAfterDeactivation` |

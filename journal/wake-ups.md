> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). The product has [one batch period](batch-period.md) instead.

# Wake-ups

## Problem
An idle development cluster used 0.17 to 0.30 cores, and under load the roles behind the frontend cost far more than their work. On an 8-core
virtual machine each context switch came with about 130 us of CPU time, and each event that woke a process caused about three: its own, and two of the
runtime's monitor thread. The figures are from `/proc/PID/task/*/schedstat` and from `perf`, whose samples miss two thirds of an idle process's time.

## Idle
| Source | Change |
|---|---|
| Each RPC session checked its peer 10 times a second, and probed it 3 times while a long poll or a heartbeat was unanswered | 5 checks, and a probe only after 0.8 s unless a new call waits |
| Raft's tick, the sequencer's tick, the stall check and the thread governor had a timer each | All expire at multiples of 200 ms since the start of the process. An idle replica counts two ticks at once. |
| The governor sampled 10 times a second | Once, below 0.01 cores, except on a frontend |
| Each `read` and `write` woke the monitor thread | RPC sockets use raw system calls |

| Build, one run each | Cores | Context switches per second |
|---|---|---|
| Before | 0.298 | 2,000 |
| All but the ticks of Raft and the sequencer | 0.113 | 910 |
| With Raft's | 0.073 | 770 |

Later, with all of them and with the audit trail, three alternating runs gave 0.092, 0.098 and 0.086 cores against 0.176, 0.205 and 0.171. A fourth, with as many context switches, gave 0.115, so the target of 0.1 depends on the speed of the machine.
A larger timer slack for the monitor thread was rejected on paper: it delays its two wake-ups, and removes none.

## Under load
The storm mix at 1,000/s, before and with a [batch period](timers.md#one-period-for-frames-and-entries) of 40 ms, one run each:

| Per second | Shard leader | Shard follower | Busier reader | Sequencer's leader |
|---|---|---|---|---|
| Context switches | 2,390 to 550 | 720 to 370 | 770 to 250 | 720 to 490 |
| `read` and `write` | 1,660 to 620 | 330 to 220 | 550 to 320 | 850 to 810 |
| `fdatasync` | 48 to 25 | 48 to 25 | | 16 to 15 |
| CPU time, ms | 295 to 95 | 90 to 42 | 96 to 40 | 139 to 96 |

Two changes to a round were chosen from that profile, and not timed by themselves. Replacing a reader's head file was 9 of the readers' 146 ms a
second, so heads are appended. Compressing partial bundles for each mirror was 8 of the sequencers' 192, so they travel uncompressed.

## Not built
| Option | Its share of all servers' CPU time, pooled and in the scarce state |
|---|---|
| A transport without gRPC | gRPC's own code is 3%, beside TLS and the kernel. A replacement would save a part, and need gRPC for upgrades. |
| Cached matrices for ML-DSA verification | All ML-DSA is 1%, most of it signing. `crypto/mldsa` has no such interface. |
| Appends to the second follower in larger batches | Not measured. With 25 entries a second, the log's writes are about 2%. |

## A leader that hears nobody
With its input blocked, a leader went on sending heartbeats until Raft's check, 8 to 16 ticks later, and only then did the followers' election
timeout start. It now resigns after 11 ticks, and its pre-vote makes them campaign within 4. The delivery gap of `block-inbound sequencer:leader` at 1,000/s went
from 3.02 to 3.12 s to 2.40, 2.48, 2.48 and 2.34 s. The election ends after about 1.5 s in the simulation. The rest is probably the 1.2 s that callers
wait again after the old leader's last reply.

# Where an order waits for the log

**Problem.** Pooled orders at 5,000/s had a p99 of 0.47 s against a target of 0.3, and of 0.86 to 1.11 s with mirrors 80 ms away, against 0.7. Which of the log's steps can go?

**Method.** Temporary timestamps in the sequencer's leader, under `mtca-sim log-bench` on an idle 32-core AMD EPYC. A small program delayed the mirrors' IP packets through a TUN device, with an MTU of 1,500, so TCP's
congestion control is included. It was BBR unless stated. Each cluster had 4 cores at 5,000/s and 8 at 50,000/s, and several ran at once. The table has medians in ms, of which three runs differed by at most 4.

| Step | Why it is there | Local, 5,000/s | 80 ms, 5,000/s | 10 to 160 ms, 50,000/s |
|---|---|---|---|---|
| Time between rounds; an entry waits for half | The size of batch records; one upload at a time | 69 | 149 | 137 |
| Commit and archive the runs | I5 | 3.5 | 4.8 | 17.5 |
| Confirm the root | I2 | 0.8 | 1.4 | 1.1 |
| Commit and archive the seal | I1 | 2.1 | 2.5 | 2.6 |
| Seal record, and the read after it | I1 without the archive | 2.4 | 2.7 | 3.3 |
| Two signatures and their verification | | 1.5 | 1.5 | 1.7 |
| `add-checkpoint` and `add-entries` | tlog-mirror, I3 | 7.9 | 128 | 114 |
| `sign-subtree` | It needs the mirror's cosignature of the checkpoint | 1.4 | 88 | 89 |
| Commit and archive the batch record | I4 | 3.0 | 3.6 | 3.1 |
| **From the runs to the batch record** | | **24** | **234** | **237** |

So a round has one timer, three Raft commits and two round trips to a mirror. Locally the log adds 60 ms to the median order and 0.11 to 0.14 s at p99. The largest rounds of a run took 67 to 158 ms, probably
where all ten copies sealed a segment on the one disk. No step but the timer is worth more than 8 ms.

## What was changed

`add-entries` follows `add-checkpoint` after 10 ms, on its own connection. When overlapping `sign-subtree` requests held the idle connections, `add-checkpoint` opened a new one, and so arrived after the upload. The mirror
rejected that and closed its connection. With CUBIC on a busy machine that happened 5 times in one run of 15 s, and after the change 3 times in one run and never in another. `add-checkpoint` now has its own connection.
On the idle machine the median was 0.342, 0.328 and 0.335 s before and 0.328, 0.323 and 0.315 s after, and the sequencer's CPU time fell by 7 to 10%. The p99 of those runs is that of their first second, on new connections, and
was no better: 0.83 to 0.94 s before, 0.91 to 0.93 s after.

## Result

| Pooled orders at 5,000/s, mirrors 80 ms away | Three runs |
|---|---|
| p50, s | 0.60, 0.56, 0.57 |
| p99, s | 0.76, 0.73, 0.70 |

**The target of 0.7 s is met in one run of three.** Most of the gain over 0.86 to 1.11 s comes from other changes, in frontends and shards, and those earlier runs went through proxies.

At the storm's rate, with one mirror limited to 40 Mbit/s, the uploads keep up: the median entry waits 0.32 s with BBR and 0.31 s with CUBIC, and no round after the first ten took over 0.29 s. An entry holds only a hash of its
key, so post-quantum keys do not enlarge it. A mirror receives 2.9 MB/s, which needs a window of 0.5 MB at 160 ms; Linux allows 4 MB. Uploads use HTTP/1.1, so there is no second window.

## Not built

| Option | Expected gain | Why not |
|---|---|---|
| Subtree signatures in the response to `add-entries` | 88 ms at a distance of 80, which would meet the target | It is outside tlog-mirror, and independent mirrors are unlikely to run this program. |
| Two uploads in progress to one mirror | Up to 80 ms at p99 | The second must not overtake the first, and each time it does, a connection closes. It would also double the batch records at a distance. |
| 3 ms instead of 10 between the two requests | 15 ms | Jitter would reorder them, at the cost of several round trips. |
| Compressed partial bundles | 13 ms in one run with BBR, none with CUBIC, on a busy machine | A tenth of the leader's CPU time on a local network. |
| The seal record beside the seal's commit | 2 ms | A record of an uncommitted seal complicates the history check. |
| [Deferred sealing of segments](timers.md#sealing-segments) | Up to 40 ms at p99 | Bundles now spill into the tail file, so a tail file that spans two segments needs a new design. |

An upload across 80 ms takes 128 ms instead of the expected 98. BBR's pacing is the likely cause. Alternating on 3 cores of a busy machine, the median entry at 5,000/s waited
0.308, 0.345 and 0.335 s with BBR, and 0.275, 0.305 and 0.292 s with CUBIC. At 50,000/s the difference is 0.01 s. The choice is left to the operator's kernel settings.

## CPU time

At 5,000 entries/s the three replicas take 68 to 73 µs for each, and the five mirrors 43 to 50. In a profile at 4,000/s ML-DSA is a fifth of the replicas' time and two fifths of the mirrors', and nothing else exceeds a seventh.
Nearly all of it is paid for each round, so `entriesPerRound` remains the only large lever, and it costs latency.

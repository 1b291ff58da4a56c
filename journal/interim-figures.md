> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). That code is not in the product, except for fixes that other entries describe.

# Figures at 8c903ed

These precede the shared batch period and the longer ticks. [docs/performance.md](../docs/performance.md) has the current ones.

## Issuance on one machine

The machine runs the 18 nodes of `mtca dev` and the load generator. CPU time is the sum over all nodes. The
storm mix plays real clients. In the other workloads an order has one name and a new P-256 key, and unless
stated a fresh http-01 validation over pooled HTTP/1.1. Each version runs near its own saturation, under the current generator (`--program`).

```console
$ make bench-storm STORM_RATE=7000 DURATION=15s LOAD_FLAGS='--ramp 5s --order-timeout 15s --max-in-flight 18000'
$ make bench-pooled RATE=16000 DURATION=15s LOAD_FLAGS='--accounts 20000 --ramp 5s --order-timeout 15s --max-in-flight 18000'
```

On 32 cores **without AVX-512 IFMA**, no order of these runs was missed:

| Workload | Version | Offered/s | p99, s | CPU per certificate, µs |
|---|---|---|---|---|
| Storm mix | Current | **7,000** | 5.2, 5.3, 5.1 | 1,991, 2,035, 1,950 |
| | First | 5,000 | 5.1, 4.9, 4.9 | 2,498, 2,247, 2,260 |
| | `baseline`, in another series | 2,500 | 5.2, 4.9, 5.0 | 6,921, 6,639, 6,517 |
| Pooled | Current | **16,000** | 0.71, 0.50, 0.48 | 1,014, 968, 963 |
| | First | 11,000 | 0.67, 0.61, 0.66 | 1,134, 1,022, 1,104 |

The mix's p99 is that of slow sites and of clients that sleep and validate one name after another. At 8,000/s it missed orders in one run of
three. The pooled workload missed some in all three at 18,000/s, so the target of 20,000/s is missed. The generator takes 9 to 11 of the cores.
Peak memory of a frontend is 785 to 950 MiB, against 633 to 825 at the first version's lower rates.

On 8 cores **with IFMA**, after a warm-up of 70 s, or 30 s for the mix. **Every target is missed.**

| Workload | Offered/s, first and current | First version, µs | Current, µs | Median ratio | Target |
|---|---|---|---|---|---|
| Storm mix | 950, 1,200 | 4,439, 4,644, 4,419 | 3,247, 3,204, 3,082 | 0.70 | 0.6 |
| The same on another machine | | 3,975, 4,279, 4,273 | 3,159, 3,122, 2,991 | 0.73 | |
| Pooled | 3,000, 3,600 | 1,300, 1,421, 1,312 | 1,012, 1,087, 1,013 | 0.77 | 0.5 |
| `--clients new` | 1,600, 1,900 | 2,193, 2,257, 1,641 | 1,888, 1,873, 1,932 | 0.86 | 0.7 |
| `--reuse-fraction 1` | 5,000, 5,800 | 799, 851, 739 | 623, 588, 672 | 0.78 | 0.5 |

[The roofline](roofline.md) on such a machine is about 1,020 µs for the mix and 390 pooled. At 1,500/s the mix overloaded a
third machine in all three runs.

| Pooled, on 8 cores | First version | Current | Target |
|---|---|---|---|
| p99 at 70/s | 0.34, 0.35, 0.35 s | 0.32, 0.32, 0.32 s | 1 s |
| p99 at about 70% of the capacity | 0.52, 0.52, 0.57 s | 0.41, 0.43, 0.44 s; on a slower machine 0.66 to 0.97 s | 0.25 s, **missed** |
| Idle | 0.25, 0.25, 0.26 cores | 0.26, 0.26, 0.26 cores | 0.1, **missed** |

A node lowers its own `GOMAXPROCS` to what its load needs, which saves about a fifth of the CPU time and adds 0.1 to
0.2 s of latency. Setting the `GOMAXPROCS` environment variable turns that off.

## Other implementations

One server at a time shares an 8-core machine with `mtca-sim load`, for 3 runs of 12 s of the pooled workload. Every order was issued.

| Server | Offered/s | CPU per certificate, µs | Leaves out |
|---|---|---|---|
| Heliotrope | 3,600 | 1,073, 1,088, 1,017 | |
| `baseline` | 1,300 | 3,727, 3,596, 3,466 | |
| Magnolia 837fb31 | 800 | 4,560, 4,892, 4,416 | domain validation, CAA, replication, stored orders, mirrors |

Each used 3.5 to 4.8 cores; these are not the highest rates. The generator verifies proofs and cosignatures only for Heliotrope. Magnolia was built with
released versions of its libraries, one lint less and local name lists, and with TLS and its read path in one process.

## Faults under load

Every run below recovered without an operator, gave no wrong answer, and passed each [history check](../docs/concepts/guarantees.md#checking-a-run) but
`latency`. **At 80% of the capacity most runs miss their latency targets, even without a fault.** A saturated cluster batches better, so that load
leaves only about 10% of the cores idle, which is less than the machines' drift. Retrying clients then prolong the overload.

### One machine

Each run has an 8-core machine, with the servers on 2 or 3 cores. The capacity is measured for 30 s before the run.

```
taskset -c 2-7 mtca-sim chaos --server-cpus 0-1 --capacity-duration 30s --capacity-fraction 0.8 --ramp 5s --warm-up 10s --scenario NAME
```

| [Scenario or script](../docs/development/testing.md#scenarios) | Capacity/s | Load | Within 10 s | Other results | Targets |
|---|---|---|---|---|---|
| `impaired-leaders --volumes` | 2,268 | 60% | 100% | 9 faults; longest gap 3.5 s | met |
| `shard-outage` | 1,523 | 60% | 99.93% of reachable accounts | Longest request 5.5 s | met |
| `cut-off-frontends` | 1,964 | 60% | 100% | p99 3.0 s | met |
| `leader-faults` | 2,622 | 60% | 96.3% | Longest gap 2.8 s | latency missed |
| `mirror-outage` | 1,307 | 80% | 93% of the later orders | No change of leader; longest request 5.1 s; flat memory; full rate after 6.8 s | `latency` fails |
| `empty-disks` | 1,387 | 80% | 100% | p99 6.4 s | met |
| `sequencer-pause --storm-mix`, 2 runs | 950, 660 | 80% | 99.6, 93.7% of the next 10 s | Backlog gone after 12 and 31 s | met once |
| `slow-mirror` | 978 | 80% | at most 94% | A frontend grew from 410 to 654 MiB | p99 and memory missed |
| No fault for 10 minutes, 4 runs | 975, 1,038, 1,741, 1,975 | 80% | 100, over 99.9, 64, 69% | p99 1.0 and 1.9 s in the first two | met twice |
| `random --volumes`, 2 runs | 3,319, 3,035 | 80% | | 1.5 and 1.1 million certificates | none set |

## Overload

The same machine and command, without `--capacity-fraction`. The target is 85% of the capacity, which each run measures first, and
**most runs miss it**. Much of the spread is the machine's drift. A refusal costs about 37 µs over HTTP/1.1 and 27 µs over HTTP/2, which limits the
share to about 82 and 84% on loopback.

| Scenario | Capacity/s | Delivered | Other failed criteria |
|---|---|---|---|
| `overload` | 2,329, 1,575, 2,005, 2,548 | 23, 81, 90, 65% | The first run left 3,912 requests unanswered |
| `overload --clients http2` | 1,392 | 73% | Reading the orders again after the load timed out |
| `flood` | 1,049 | 86% | |

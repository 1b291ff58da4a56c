> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). That code is not in the product, except for fixes that other entries describe.

# Figures of the first version

These describe commit 58bd425. [docs/performance.md](../docs/performance.md) has the current ones.

## Issuance on one machine

A 32-core AMD EPYC virtual machine runs only the 18 nodes of `mtca dev` and the load generator. Every order has a new
P-256 key, a CAA check and, unless stated, one new name with a fresh http-01 validation over pooled HTTP/1.1. Accounts
follow a Zipf distribution. Each cell has 3 runs, in order, and CPU time is the sum over all nodes. The tag `baseline`
ran alternately, under the current generator (`--program`).

```console
$ make bench RATE=11000 DURATION=10s LOAD_FLAGS='--accounts 20000 --ramp 5s --order-timeout 10s --max-in-flight 18000'
```

**11,000 certificates/s** is the highest rate without a miss in all 3 runs. One run of 60 s delivers 10,969/s with a p99 of
0.67 s and no miss. `baseline` holds 6,000/s in 2 of 3 runs, at 2.6 times the CPU time per certificate.

![p99 latency against offered rate, for baseline and now](rate-latency.svg)

A percentage is the share of orders that were missed.

| Offered/s | p99, s | CPU per certificate, µs | `baseline`: p99, s | CPU, µs |
|---|---|---|---|---|
| 70 † | 0.35, 0.35, 0.35 | 13,198, 13,536, 12,006 | 0.34, 0.33, 0.38 | 29,009, 24,978, 36,783 |
| 3,000 † | 0.50, 1.29, 0.53 | 1,350, 1,843, 1,503 | 0.88, 0.51, 4% | 4,168, 3,653, 5,179 |
| 6,000 | 0.59, 0.58, 0.56 | 1,156, 1,208, 1,110 | 19%, 0.80, 0.70 | 4,744, 2,962, 2,992 |
| 7,500 | | | 24%, 23%, 6% | 3,273, 3,210, 2,939 |
| 9,000 | 0.59, 0.62, 0.61 | 1,064, 1,083, 1,046 | 34%, 32%, 73% † | 3,270, 2,808, 7,005 |
| 11,000 | 0.80, 0.66, 0.60 | 1,160, 1,089, 1,061 | | |
| 13,000 | 23%, 0.72, 0.73 | 1,350, 1,084, 1,098 | | |
| 14,000 † | 0.76, 14%, 9% | 1,054, 1,284, 1,231 | | |
| 15,000 † | 26%, 35%, 34% | 1,394, 1,470, 1,347 | | |

The host has other tenants, and they decide the runs near capacity: the miss at 13,000/s had 71 s of steal time, and the
other two runs 1 and 2 s. † marks a second series on a more contended host. In its worst round, with a fifth of the CPU
time stolen, **every rate from 6,000/s up missed 10 to 53% of the orders**. [The journal](one-machine-capacity.md) has
that series.

| Workload | Offered/s | p99, s | CPU, µs | Units, timed under load | Units, timed before it | Target |
|---|---|---|---|---|---|---|
| Fresh validation | 11,000 | 0.80, 0.66, 0.60 | 1,160, 1,089, 1,061 | 10.0, 10.5, 9.4 | 13.9, 13.0, 9.3 ‡ | 12 |
| `--reuse-fraction 1` | 20,000 | 21%, 0.60, 0.63 | 877, 634, 630 | 7.3, 6.0, 5.7 | 10.4, 7.7, 7.5 | 6 |
| `--clients new` | 6,500 | 0.95, 0.61, 0.63 | 1,928, 1,808, 1,799 | 17.7, 15.9, 15.7 | 16.9 ‡, 21.7, 21.5 | 26 |
| `--clients http2` | 10,000 | 0.77, 0.72, 0.76 | 1,104, 1,037, 1,041 | 9.6, 9.0, 10.7 | 13.2, 12.5, 12.6 | |
| Mix | 7,000 | 1.64, 1.55, 1.43 | 1,821, 1,673, 1,718 | 16.0, 15.5, 14.8 | 18.0 ‡, 20.4, 20.7 | |

‡ The unit was already 101 to 114 µs before the load, which lowers the figure. By a unit of 83 µs, **fresh validation misses
its target by 7 to 16%, and a reused authorization by 27%**, or 76% in the overloaded run. By the unit under load, only the
reused authorization misses: by 22% in that run, and by 0.4% in the second. A connection per order meets its target by both.

The mix is `--clients http1=5,http2=3,new=2 --account-keys p256=70,rsa2048=25,p384=5 --certificate-keys
p256=60,rsa2048=30,p384=5,mldsa44=5 --name-counts 1=60,2=35,10=5 --fail-fraction 0.02 --accounts 5000`.

At 11,000/s the nodes use 12 cores, of which frontends take 80% and shards 14%, and the generator uses 7. An idle cluster
uses 0.09 cores (one sample of 10 s).

A node lowers its own `GOMAXPROCS` to what its load needs, which saves about a fifth of the CPU time and adds 0.1 to
0.2 s of latency. Setting the `GOMAXPROCS` environment variable turns that off.

## Other implementations

One server at a time shares 30 cores of a virtual machine with `mtca-sim load`, alternately, for 3 runs of 12 s. Every order of these
runs was issued.

| Server | Offered/s | p99, s | CPU per certificate, µs | Leaves out |
|---|---|---|---|---|
| Heliotrope | 9,000 | 0.58, 0.55, 0.58 | 986, 984, 1,044 | |
| Magnolia 837fb31 | 2,200 | 1.39, 1.43, 1.44 | 5,049, 5,611, 5,561 | domain validation, CAA, replication, stored orders, mirrors |
| cactus e07fde7, in an earlier series on 32 cores | 450 | 3.7, 6.5, 8.5 | 8,796, 10,324, 11,627 | CAA, fsync, replication, mirrors |

In that earlier series the host was busier. Magnolia held 2,400/s in 2 of 3 runs and 2,800/s in none, and cactus delivered only 313 to
370/s while the load lasted. Heliotrope delivered 10,573 to 15,737/s of 12,000 to 17,000 offered, but missed orders in all 9 runs. So
its rate is at least 3.2 times Magnolia's.

The generator verifies proofs and cosignatures only for Heliotrope. Magnolia was built with the public zlint instead of
its fork, one lint less and local name lists.

## One shard

Three replicas in one process, with real disks but no network, take 20,000 orders/s for new names from 100,000 Zipf accounts
(`GOMAXPROCS=12 go test ./internal/shard -run '^$' -bench Orders -benchtime 40x`, on an otherwise idle 32-core AMD EPYC virtual
machine). The leader's event loop is serial, so it limits a shard to about 32,000 orders/s there.

| Run | CPU per order: the leader's event loop | All replicas and the benchmark's caller |
|---|---|---|
| 1 | 29.9 µs | 181 µs |
| 2 | 31.3 µs | 189 µs |
| 3 | 30.5 µs | 179 µs |

Each replica keeps 2 bytes of memory per validation and per finalized order of the last 10 days.

## Faults under load

### One machine

Up to five clusters ran side by side on a 32-core AMD EPYC virtual machine, each with its servers on 2 cores. A fixed loop there took
3.0 to 6.5 ms, depending on the other load, and the measured capacity varied as much. A run can therefore be overloaded without a fault,
and the largest dips of the rate came at the same time in separate clusters.

```
taskset -c 2-5 mtca-sim chaos --server-cpus 0-1 --capacity-fraction 0.8 --ramp 5s --warm-up 10s --scenario NAME
```

| [Scenario or script](../docs/development/testing.md#scenarios) | Capacity/s | Load | Within 10 s | Other results | Targets |
|---|---|---|---|---|---|
| `leader-faults` | 1,785 | 60% | 99.95% | 30 faults; longest delivery gap 2.96 s, or 1.42 s for a kill | met |
| `spaced-leaders.txt` | 1,756 | 80% | 82.5% | 10 faults; longest gap 2.50 s | latency missed |
| `sequencer-kills` | 1,738 | 60% | 96.9% | 200 kills; longest gap 1.75 s | latency missed |
| `slow-mirror`, 2 runs | 1,626, 1,390 | 80% | 82.7, 78.8% | Both mirrors caught up in 11.4 and 13.5 s; in the first, a shard grew from 404 to 486 MiB | p99 missed; memory once |
| `slow-mirror`, alone on a 6-core machine | 979 | 80% | 98.4% | p50 0.54 s, p99 14.5 s; flat memory; caught up in 6.9 s; the servers used 1.82 of their 2 cores | p99 missed |
| `slow-mirror`, three clusters on an otherwise idle machine | 1,323, 1,455 | 80, 60% | 99.6, 99.99% | p99 5.8 and 2.3 s; at 80% a frontend grew from 516 to 615 MiB | p99 missed; memory once |
| No fault, beside those two | 1,170 | 80% | 99.7% | p99 5.9 s, so the mirror is not the cause | |
| `mirror-outage` | 1,386 | 80% | | Nothing issued for 10 minutes; every request answered within 5.55 s; flat memory; full rate after 3.9 s | met; `latency` fails with 4.5% of the later orders |
| `old-disks` | 1,484 | 80% | 84.1% | After compaction, 36 s to catch up from old disks and 33 s from empty ones | latency missed |
| `empty-disks`, 2 runs | 1,625, 1,230 | 80% | 83.0, 91.1% | Slowest recovery 7.0 s | latency missed |
| `bad-disks --volumes` | 990 | 80% | 80.6% | 15 faults, with 3 power losses of all nodes; slowest recovery 5.8 s | none set |
| `random --volumes` | 1,569 | 80% | 66.9% | 113 faults; slowest recovery 24.5 s | `latency` fails |
| `whole-roles.txt`, mixed clients and orders | 1,049 | 80% | 90.7% | 17 faults; slowest recovery 14.5 s | none set |

The two leader scenarios run at 60%, because their downtime alone leaves about 80% of the capacity.

## Overload

The [same machine and command](#one-machine), with `--warm-up 15s`, no `--capacity-fraction`, and two other clusters beside each run. The
target is 85% of the capacity, which each run measures first, and **half of the runs miss it**. The share mostly falls as that measurement
rises, so much of the spread is the machine's. Over HTTP/1.1 a refusal costs about 38 µs, which limits the share to about 83% on loopback.

| Scenario | Capacity/s | Delivered | Other failed criteria |
|---|---|---|---|
| `overload` | 1,977, 2,305, 1,240 | 80, 54, 78% | |
| `overload --clients http2` | 1,648, 2,465, 1,287 | 107, 63, 100% | In the second run the generator dropped 59,867 arrivals at its limit of orders in progress |
| `flood` | 1,165, 1,411, 1,433 | 93, 56, 93% | 4.8, 7.4 and 1.8% of the other accounts' orders were refused; none was late |
| `overload-delayed-mirror` | 1,117 | 100% | |

Every request was answered within 5 s, and every refusal had `Retry-After`.

## Separate machines

The machines are virtual, with 1 to 8 AMD EPYC cores that differ in speed by up to a factor of 2. Their traffic passes through a
tunnel that adds about half to a frontend's CPU time. *Provisioned* cores include the tunnel's, and *used* cores count the server
processes only; neither counts generators or resolvers. Orders have one new name, P-256 keys, Zipf accounts and a fresh http-01
validation, 10% open a new TLS connection, and clients retry. Nodes run with their defaults. Each figure is one run;
[journal/storm.md](storm.md) has the commits and the other attempts.

### The storm

50,000 orders/s for 800 s from 24 [generators](../docs/development/load-testing.md#several-machines) with 1,020,000 accounts. The cluster is the last
row of Sizing: 159 cores provisioned, 67 used. The mirrors are 10, 40, 80, 120 and 160 ms away, and the one at 120 ms gets
10 Mbit/s, about half of the log's growth.

![Certificates per second and latency during the storm, in intervals of 4 s](storm-timeline.svg)

| Seconds | Event | Certificates/s | p50 | p99 | Slowest |
|---|---|---|---|---|---|
| 0-200 | None | 50,078 | 1.29 s | 2.67 s | 4.8 s |
| 200-260 | Sequencer leader killed, and restarted after 30 s | 50,310 | 1.06 s | 3.53 s | 8.6 s |
| 380-440 | A shard leader, likewise | 50,425 | 1.04 s | 1.87 s | 3.8 s |
| 560-620 | A frontend, likewise | 49,863 | 1.02 s | 2.35 s | 10.4 s |
| The other 420 s | None | 49,943 | 1.0 to 1.1 s | 1.49 to 1.92 s | 9.9 s |
| 0-800 | | 50,034 | 1.08 s | 2.44 s | 10.4 s |

All 39,991,227 orders got a verified certificate, and the longest gap in deliveries was 1.53 s. **The p99 misses its target of 2 s**,
in the first 200 s for an unknown reason. `mtca-sim check` completed for 9 of the 24 generators, with 15.3 million certificates and
the readers' copies, and found no violation.

| Role | Peak MiB of a node, per 200 s | Bytes sent per certificate, all nodes | Bytes stored per certificate and node |
|---|---|---|---|
| Frontend | 892, 961, 942, 944 | 20,500 | 0 |
| Shard | 823, 930, 943, 1,007 | 2,700 | 520 for those of its shard |
| Sequencer | 301, 307, 273, 277 | 1,260 | 93 |
| Reader | 185, 179, 181, 180 | 670 | 93 |
| Mirror | 155, 154, 160, 158 | 3 | 91 |

A second run of 240 s lost **two of the three sequencers for 30 s**. Nothing was issued for 36 s. The cluster then delivered the
offered rate on average, and latency was normal again 50 s later. The complete check, of 11.4 million leaves and all 8 copies,
passed except for latency: 83.5% of that run's orders were issued within 10 s.

### Scale

| Frontends, shards | Cores provisioned | Seconds | Certificates/s | Cores used | Per used core | p99 |
|---|---|---|---|---|---|---|
| 3, 1; mirrors on the same network | 37 | 25 | 7,572 | 8.8 | 861 | 0.90 s |
| 22, 8 | 159 | 800 | 50,034 | 66.6 | 751 | 2.44 s |
| 46, 16; all mirrors 80 ms away | 339 | 120 | 102,174 | 145.8 | 701 | 9.18 s |

The rate per core falls by 19%. In the last run 0.2% of the orders were missed, and the cluster was at its limit: the frontends'
machines were about 90% busy, and a finalization took 1.9 s instead of 0.75, because the log's rounds were slow. The next bottleneck
is therefore the certification of rounds across 80 ms, at about 100,000/s; whether the sequencer's tunnel, the recording proxy or
the mirrors' disks caused it is not known. The sequencer's leader used 1.3 cores, and the log alone reaches 5 times the rate.

One run of 60 s had **1,000 machines**: 61 for the CA, its mirrors and resolvers, 500 for subscribers and 439 for stale clients, the
last two of 1 core each. It delivered 29,894 of 30,000 certificates/s without a miss, at a p99 of 2.65 s on 66 used cores. The stale
clients refreshed 526,800 snapshots without a failure, at a p99 of 0.045 s on the median machine.

With 30 frontends, a landmark every 20 s and a monitor that tailed the CA and 4 mirrors, every subscriber of 50,000 orders/s also
fetched its **landmark-relative certificate**, for 40 s. All 2.45 million arrived, no order was missed, and the monitor kept up. The p99
of issuance was 2.33 s, which misses the target of 2 s: it rose to 3.2 s while the downloads came at twice the rate of the orders.

With 38.7 million entries, `mtca-sim endpoints --samples 500` gave, on a cluster of 24 frontends and 12 shards:

| Endpoint | p50 | p99 |
|---|---|---|
| Standalone download | 29 ms | 75 ms |
| Landmark-relative download | 19 ms | 55 ms |
| Renewal information | 27 ms | 63 ms |
| Revocation | 61 ms | 128 ms |
| Orders list | 95 ms | 171 ms |
| Evidence | 20 ms | 28 ms |
| Account update | 24 ms | 47 ms |
| Key change, which waits for the account's leases | 2,240 ms | 2,268 ms |

### Sizing

The first row, with frontends of 4, 6 and 8 cores, and the last were measured. Their frontends' machines were 50 to 85% busy,
tunnel included. The middle row is interpolated.

| Certificates/s | Frontends | Shards of 3 replicas | Readers | Sequencer replica | Mirror | To subscribers |
|---|---|---|---|---|---|---|
| 7,500 | 3 x 6 cores | 1, on 3 x 3 cores | 2 x 1 core | 1 core | 1 core | 1.1 Gbit/s |
| 20,000 | 9 x 5 cores | 3, on 3 x 4 cores | 2 x 2 cores | 2 cores | 1 core | 3 Gbit/s |
| 50,000 | 22 x 5 cores | 8, on 8 x 4 cores | 3 x 2 cores | 2 cores | 1 core | 7.3 Gbit/s |

Allow 2 GiB of memory per node. A million certificates take 0.52 GB in each replica of their shard, and 0.1 GB on each
sequencer replica, reader and mirror. Batch records take 3.3 GB a day on each sequencer replica and reader below 1,500 certificates/s,
and at most 6.7 GB; they are kept for 9 days.

### Power loss and partitions

One run on separate machines, 25 cores in all: 2 frontends of 4 cores, the sequencer and one shard on 3 machines each,
2 readers, and 5 mirrors 80 ms away. Its capacity is 5,756 certificates/s on 5.8 used cores (20 s, with 4,800 orders in progress). Four
generators offered 4,600 orders/s for 470 s, with `--retry --fail-fraction 0.01`; the servers used 5.4 cores.

| Seconds | Faults | Certificates/s | Within 10 s |
|---|---|---|---|
| 10-135 | Each group's leader loses power, is cut off, and is cut off in one direction | 4,480 | 100% |
| 145-480 | 3 mirrors in the same three ways; a 10 s pause of all sequencers; power loss of each group; all nodes cut off from each other; power loss of all nodes | 3,984 | 68.8% |

The second part's faults came 22 to 70 s apart, and its backlog never drained. It did not collapse either: the cluster delivered 4,761/s
in the 54 s after the pause, and 4,445/s in the 75 s after its recovery from the last fault. The longest delivery gap was 10.7 s, and 521,466
requests, their connection attempts included, had no answer in time. The merged check of 2.0 million certificates and all 7 copies,
with `--complete`, fails only `latency`, with 18% of the orders that arrived over 10 s from any fault.

# Figures from 58bd425 to 782cc01

This was the manual's page of figures until the third release was measured. [docs/performance.md](../docs/performance.md) has the current ones.

Unless a section names another commit, its figures were measured on or before the release 58bd425, and not again. The exceptions are `SignCRLs` and the
revocations in a snapshot. Since that release the CPU time per certificate has grown by 12 to 16%, as
[measured up to 9263942](cost-of-the-fixes.md).

A *verify unit* is the time of one `crypto/ecdsa` P-256 verification in the same run. On the virtual machines below it is
usually 83 µs before the load starts, and 97 to 125 µs under load, when sibling hardware threads are busy. `mtca-sim load`
prints both, and divides by the lower.

## The renewal storm

[Real clients](../docs/development/load-testing.md#the-storm-mix) renew random certificates of an [aged population](../docs/development/load-testing.md#the-aged-population), with renewal information,
`replaces` and a fresh validation of 1.8 names on average. The figures are of 782cc01, on a 32-core AMD EPYC virtual machine without AVX-512 IFMA that runs only the 19 nodes
of `mtca dev` and the generator. The page cache is warm. The second release [ran alternately](../docs/development/load-testing.md#comparing-two-versions), 3 times each.

```console
$ mtca-sim populate --out population --size 10000000
$ mtca-sim load --dev --population population --storm-mix --renewal-fraction 1 --rate 4000 --ramp 4s --warm-up 8s --duration 17s --order-timeout 15s
$ mtca-sim load --dev --rate 5000 --accounts 20000 --ramp 3s --warm-up 6s --duration 10s
```

| Version | Workload | CPU per certificate, µs | Frontends | Shards | Readers | Others | p99, s | Peak MiB of a node |
|---|---|---|---|---|---|---|---|---|
| 782cc01 | Renewals | 2,194, 2,451, 2,604 | 1,683 | 476 | 58 | 235 | 5.2, 5.4, 5.4 | 724 |
| 72de1a0 | Renewals | 4,923, 6,033, 4,252 | 2,643 | 1,185 | 896 | 199 | **10% missed, 60% missed**, 6.5 | 964 |
| 782cc01 | New pooled orders | 1,330, 1,482, 1,463 | | | | | 0.42, 0.54, 0.45 | 566 |
| 72de1a0 | New pooled orders | 1,407, 1,769, 1,449 | | | | | 0.63, 3.2, 0.64 | 560 |

**The host withheld CPU time**: 14, 93 and 68 s during the runs of 782cc01, and 160, 502 and 73 s during those of 72de1a0, which overloaded the latter twice. Only the third round compares equal conditions.
**There a renewal costs 0.61 of the second release, and a pooled order 1.01; the targets are 0.5 and 0.65.** The parts are those of the median run. Of the 4,000 orders/s, 2.5% are meant to fail.
The nodes used 8.5 to 10.2 cores, so this is not their capacity. The clients' pauses and slow sites give a p99 of about 4 s even at 200/s. After a start, the cluster was ready within 3.1 s.

Servers on 8 cores sustain [3,710 renewals/s for 14 s](eight-cores.md), which is 1.4 times the second release; the target is twice.
16 frontends and 8 shards cost [1.13 to 1.25 times](batch-period.md) as much as 2 and 2, at a p99 of 5.4 s.

Creating the 10 million took about 6 minutes beside another such job, of which 67 s were for the WAL archive. They occupy 24 GB.

### Other endpoints

One run of 27178a7 on such a population, for random certificates. At 200 requests/s little is batched, so the CPU time of a request is far above what it is under load.

```console
$ mtca-sim endpoints --dev --population population --samples 400 --rate 200 --renewal-info-rate 10000 --renewal-info-samples 100000
```

| Endpoint | p50, ms | p99, ms | CPU above idle, µs |
|---|---|---|---|
| Renewal information, at 10,000/s | 16 | 22 | 23, or 45 with the idle share |
| Standalone download | 4.0 | 20 | 2,476 |
| Landmark-relative download | 3.0 | 7.3 | 1,826 |
| Evidence | 4.9 | 42 | 1,801 |
| Order | 3.0 | 6.9 | 1,800 |
| Orders list of one site | 8.4 | 16 | 3,924 |
| Orders list of a provider | 4.0 | 9.8 | 2,527 |
| Revocation | 41 | 70 | 3,916 |
| New account | 13 | 33 | 3,022 |
| Account update | 5.6 | 11 | 2,300 |
| Key change, which waits for the account's leases | 2,227 | 2,258 | 4,479 |

## Issuance on one machine

A 32-core AMD EPYC virtual machine runs only the 18 nodes of `mtca dev` and the load generator. Every order has a new
P-256 key, a CAA check and, unless stated, one new name with a fresh http-01 validation over pooled HTTP/1.1. Accounts
follow a Zipf distribution. Each cell has 3 runs, in order, and CPU time is the sum over all nodes. The tag `baseline`
ran alternately, under the current generator (`--program`).

```console
$ make bench-pooled RATE=11000 DURATION=10s LOAD_FLAGS='--accounts 20000 --ramp 5s --order-timeout 10s --max-in-flight 18000'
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

On Linux, a frontend with more than 1,500 socket events a second reads them in ticks of 10 ms, or of 5 ms while its [batch period](../docs/design/replication.md#the-batch-period) is 10 ms. A request waits half a tick on average before it is read. Nodes also ask
for transparent huge pages for their heap and code, which needs the mode `madvise` or `always`.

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

## Signatures, validation and CAA

The Go benchmarks of this section, "Sequencer and readers", "Verification" and "Replication" ran side by side on separate
cores of the same machine, without profile-guided optimization. A range covers 3 runs.

The frontend verifies every signature in full, but keeps precomputed values for keys that recur: 64 MiB for account keys
and 16 MiB for CSR keys. The times are medians of 3 runs in µs, on an idle AMD EPYC (Zen 3) with [ADX](../docs/concepts/security.md#subscribers-signatures) and without IFMA (`go test ./internal/sigverify -bench X509 -cpu 1`).

| Key | Standard library | First use of a CSR key | Busy key |
|---|---|---|---|
| P-256 | 82 | 52 | 13 |
| P-384 | 698 | 199 | 49 |
| RSA-2048 | 35 | 18 | 17 |
| RSA-4096 | 279 | 60 | 59 |
| ML-DSA-44 | 132 | 65 | 28 |

A load test that reuses certificate keys therefore understates the cost. With IFMA, ECDSA signatures are verified in batches of 8: under load, a new key waits up to 5 ms for others,
and a known one up to 1 ms. Building and checking a log entry takes 5-6 µs
(`go test ./internal/profile -bench BuildEntry`).

At 3,000 checks/s on 2 cores of a busy machine, an http-01 validation costs 176-179 µs of CPU and a CAA check 69-76 µs
(`go test ./internal/validation -bench Checks -cpu 2 -benchtime 6000x`). Each includes about 36 µs for generating the
load, and the kernel's delivery to the responder on loopback.

## Sequencer and readers

Three runs each; the copy has 1 core, and the others 4.

```console
$ go test -run '^$' -bench . -count 3 ./internal/sequencer ./internal/logstore ./internal/reader
```

| Benchmark | Measures | Result |
|---|---|---|
| `ApplyRun` | The state machine, per entry in runs of 256: on the event loop | 0.87 to 0.99 µs |
| | Compressing and synchronizing them, off the loop | 0.77 to 0.91 µs |
| `Copy` | Source and destination together, per entry, with verification, in memory | 1.30 to 1.33 µs |
| `Prove` | One proof from a reader with 100,000 entries, without the network: p50, p99 | 7 µs, 47 to 56 µs |
| | The same while 64 public clients download bundles | 7 to 8 µs, 17 to 22 µs |
| `KeyScan` | The search for a compromised key, on one core | 0.91 to 1.10 million entries/s |
| `ReadCertificateNames` | The leader's part of `revoke-range`'s count, on one core | 0.60 to 0.67 million entries/s |
| `CountReplacements` in `sequenceradmin` | The command's part, for 40 million names and 20 million replacements | 17 to 18 s and 1.8 GB (two runs) |
| `SignCRLs` | All 16 CRLs with ML-DSA-44: empty, and with 100,000 revocations | 15 ms, 70 ms (one run, at a load average of 80 on 32 cores) |

## Tile store

The large log has 10 billion leaves, of which the newest 250 million are kept (22.6 GB) and the rest are pruned.
Generating it takes 91 CPU minutes. All figures are from 32-core AMD EPYC virtual machines, and rates are per second of the
process's CPU time, user and system. The warm proofs ran on an idle machine, and the rest on a shared one at a load average
of 19 to 190.

```console
$ mtca-sim generate-log --out /var/tmp/log --size 10000000000 --keep 250000000
$ export MTCA_BENCHMARK_LOG=/var/tmp/log GOMAXPROCS=1
$ cksum /var/tmp/log/segments/* > /dev/null  # fills the page cache
$ go test ./internal/tilestore -run '^$' -bench '^BenchmarkProve|Append'
$ go test ./internal/tilestore -run '^$' -bench Cold -benchtime 5000x
```

Inclusion proofs in the whole tree, at uniformly random indexes; each cell has three runs, in order. `tlog.TileHashReader`
reads its tiles from the same store, and also authenticates each against the root, where the store verifies a checksum.

| Tree | Indexes | Page cache | Proofs/s per core | `tlog.TileHashReader` |
|---|---|---|---|---|
| 1 million | All | Warm | 129,000; 132,000; 125,000 | 3,500; 3,570; 3,880 |
| 10 billion | The newest million | Warm | 128,000; 133,000; 143,000 | |
| 10 billion | The newest 250 million | Warm | 92,000; 85,000; 109,000 | 2,120; 2,180; 2,420 |
| 10 billion | The newest 250 million | Cold | 10,300; 9,600; 9,000 | |

The size of the tree costs nothing. Spreading the indexes over 22.6 GB costs a factor of 1.40, 1.54 and 1.15, so one run
misses the target of 1.5: the kernel's look-up of the page misses the CPU's caches. Beside other work, at a load average of
78, the factors were 2.05, 1.70 and 1.54. A cold proof makes 1.0 reads, fetches 7.2 KB from the disk and takes 200 to 248 µs,
one at a time. Only the virtual machine's page cache was emptied, not its host's.

| Operation | CPU per entry |
|---|---|
| `Append`, which runs on the event loop | 0.25 to 0.35 µs |
| `Append` and `Sync`, with compression | 0.94 to 1.53 µs |
| `AppendBundle` and `Sync`, for bundles that arrive compressed | 0.42 to 0.51 µs |

A cluster on the large log (`mtca dev --initial-log`; its ten copies share the sealed segments) issued 70 verified
certificates/s for 720 s, with a p99 of 0.37 s and no miss. In that time it served 2 million
[snapshot refreshes](#snapshot-refreshes), and then had nodes killed and restarted nine times. No node exceeded 374 MiB.

| Node | From start to ready, three restarts | Highest peak resident memory of the role |
|---|---|---|
| Sequencer leader | 0.50, 0.47, 0.70 s | 285 MiB |
| Reader | 0.19, 0.11, 0.21 s | 206 MiB |
| Mirror | 0.40, 0.31, 0.52 s | 209 MiB |

Requests per second of the server's CPU time, from 64 HTTP/1.1 connections without TLS, at random indexes of the same log with a
warm page cache. Each cell has three runs of 2 s, at a load average of 14.

| Resource | Reader | Mirror |
|---|---|---|
| Level 0 tile | 18,500; 23,000; 23,400 | 10,000; 13,100; 12,800 |
| Level 1 tile | 33,200; 32,200; 31,400 | 17,400; 17,000; 18,200 |
| Entry bundle, gzip | 13,300; 16,900; 19,100 | 11,000; 11,300; 11,700 |
| Checkpoint | 38,100; 49,700; 47,900 | Not measured |

## Verification

`go test ./verify -run '^$' -bench Verify -count 3`. A time covers all checks of one certificate, on one core. The standalone
proof has 13 hashes and the landmark-relative one 17.

| Form | ML-DSA-44 | `ed25519-padded` |
|---|---|---|
| Standalone, with the CA and 3 mirrors | 562-606 µs | 309-316 µs |
| Standalone, cosignatures already verified for another certificate | 10-13 µs | 9-10 µs |
| Landmark-relative | 9-12 µs | 9-10 µs |

The sizes are bytes of DER from `mtca request` against `mtca dev`, for short names and a subtree of one entry. Each
doubling of the subtree adds 32 bytes: about 420 for a batch at 50,000 certificates/s, and about 550 for an hourly
landmark at 70/s.

| Certificate | Standalone | Landmark-relative |
|---|---|---|
| P-256, one name | 10,142 | 429 |
| RSA-2048, two names | 10,355 | 642 |
| ML-DSA-44, one name | 11,385 | 1,672 |

A snapshot of 169 hourly landmarks has 10,816 bytes of hashes. Single revocations add the following; a range adds about 60 bytes. The figures are
from `go test ./verify -run '^$' -bench Revocations -benchtime 3x`, at a load average of 80 on 32 cores.

| Revoked at random among consecutive entries | Download | In the snapshot file | Time to load |
|---|---|---|---|
| None | 2.5 KB | 0.2 KB | 0.1 ms |
| 100,000 of 100,000 | 2.5 KB | 0.2 KB | 0.1 ms |
| 100,000 of 42 million | 208 KB | 274 KB | 0.8 ms |
| 40 million of 40 million | 11 KB | 12 KB | 0.1 ms |
| 40 million of 42 million | 5.3 MB | 7.0 MB | 37 ms |
| 40 million of 80 million | 10 MB | 13 MB | 49 ms |
| 40 million of 1 billion | 80 MB | 107 MB | 440 ms |

A server's `mtctls.Selector`, with three credentials for each site, picks one in 4.4 µs with 1 site, 5.4 to 6.4 µs with 2,000, and 8.7 to 9.5 µs
with 100,000 (`go test ./mtctls -run '^$' -bench GetCertificate -count 3`, on 3 cores of a shared Intel Xeon).

## Snapshot refreshes

[`mtca-sim clients`](../docs/development/load-testing.md#simulated-clients), with snapshots 0 to 30 days old, against the 2 readers of
`mtca dev --initial-log` on a log of 10 billion entries, of which the newest 250 million are stored. The CA issues 70
certificates/s meanwhile. The cluster and the clients shared 10 cores of a shared machine with builds and other tests. No refresh
or order failed, and no answer was wrong.

| `--rate` | Clients | Load average | Refreshes per second of reader CPU | Requests, body bytes per refresh | p50, p99 | p99 of issuance |
|---|---|---|---|---|---|---|
| 3,000, at raised priority | 2,000,000 | 19 to 86 | 2,567 | 7.0, 55 KB | 0.003 s, 0.028 s | 0.37 s |
| 4,000 | 2,000,000 | 9 to 42 | 2,839 | 7.0, 61 KB | 0.004 s, 12.9 s | 0.73 s |
| Unlimited (9,417/s), idle CA | 30,000 | 15 | 5,597 | 6.0, 55 KB | 0.006 s, 0.016 s | |

Each row is one run. The clients themselves need 0.8 to 1.4 ms of CPU each. In the last 100 s of the second run the machine's
load rose and the simulator fell up to 13 s behind its schedule, which its p99 includes; that CA also added a landmark every second.

The test log's landmarks were at most a few hundred entries apart. With 252,000 entries per landmark, a client that holds
no active landmark needs 87 KB (`go test ./logclient -run '^$' -bench UpdateSnapshot`).

## Landmark-relative downloads during issuance

Every subscriber also fetches and verifies its small form, with a landmark every 16 s. The cluster and the generator share 10
cores of the shared machine with other work, at raised priority. No monitor ran, and no answer was wrong.

```console
$ mtca-sim load --dev --dev-flag=--landmark-interval=16s --landmark-fraction 1 --rate 3500 --duration 32s --warm-up 4s
```

| Load average | Cores used | Issued within 10 s | p50, p99 of issuance | Small forms fetched | Their p99 after issuance |
|---|---|---|---|---|---|
| 32 | 6.9 | 100% | 0.43 s, 1.15 s | 126,032 | 23 s |
| 48 | 7.6 | 100% | 0.42 s, 1.52 s | 126,242 | 29 s |
| 26 | 6.2 | 100% | 0.33 s, 0.52 s | 126,242 | 23 s |

At 4,000 orders/s and normal priority the run got 6.7 cores and issued 90.9% within 10 s, so it missed the target of 2 s. It
still delivered every small form.

## Monitor

`mtca monitor --once --watch` audits the last 10.07 million entries of the same log from one reader, pinned to 8 cores of
the shared machine. The times include its start. The reader has 4 other cores.

| Run | Entries/s | CPU per entry | Cores used |
|---|---|---|---|
| 1 (bundles not yet read) | 1.17 million | 3.2 µs | 3.8 |
| 2 to 4 | 1.44, 1.38, 1.46 million | 3.0 to 3.1 µs | 4.3 to 4.5 |

From a reader behind a proxy that adds 80 ms to each round trip, it audits a million entries at 135,000, 138,000 and 140,000
entries/s on 4 cores, at a load average of 20.

## The log alone

`mtca-sim log-bench` takes the part of the shards in a development cluster: 3 sequencer replicas, 2 readers and 5 mirrors
as processes that share one disk, with ML-DSA-44 and every fsync. It offers entries of 241 bytes open-loop and checks
every certified leaf hash. The rate includes the time to certify the last entries, so a cluster that keeps up reports
slightly less than the offered rate. These runs are from an otherwise idle 32-core AMD EPYC virtual machine.

```console
$ mtca-sim log-bench --rate 600000 --duration 5s
```

With a `wal-archive` node on the same disk, the log takes **512,433, 524,408 and 505,919 entries/s**, 10 times the storm's rate; the target is 500,000. The offered rate exceeds that, so the p99 grows to 1.5 to 1.8 s.

In these runs of 15 s, the mirrors' IP packets were delayed. [The journal](order-latency.md) has the time of each step.

| Entries/s | Mirrors | Median in 3 runs, s | Longest, s |
|---|---|---|---|
| 5,000 | Local | 0.06, 0.06, 0.06 | 0.19 |
| 5,000 | 80 ms away | 0.33, 0.32, 0.32 | 1.0 |
| 50,000 | 10 to 160 ms away, one at 40 Mbit/s | 0.33, 0.32, 0.32 | 1.3 |
| 50,000, for 22 s | The same, and all packets of the nearest 3 dropped for 10 s | 1.8, 2.2, 2.3 | 12.6 |

With mirrors 80 ms away, pooled orders at 5,000/s have a p99 of 0.76, 0.73 and 0.70 s; **the target is 0.7 s**.

## A restore from the archive

A population of 10 million certificates on 2 shards ran on one otherwise idle 32-core AMD EPYC virtual machine, with all data on a tmpfs. Every replica and both readers were killed, and started together with
empty data directories. This is one run, from before the archive compressed its objects, so the times include no disk and no real network.

| Nodes | Ready after | Data of each |
|---|---|---|
| Sequencer replicas | 25 s | 3.9 GB |
| Shard replicas | 46 s | 3.8 GB |
| Readers, which copy from the sequencer | 73 s | 3.8 GB |

Issuance needs a reader. Afterwards, 4,939 renewals of those certificates were issued and verified, and none failed.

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

## Replication

Three replicas in one process, with real disks and TLS, on 8 cores. Commands have 100 to 700 bytes, and each comes with one
read. CPU is the sum over the replicas
(`go test ./internal/raftgroup -run '^$' -bench 'Commands/.*/linger=20ms/defer=true' -benchtime 5x`, 3 runs).

| Commands/s | CPU per command | p99 latency |
|---|---|---|
| 200 | 1,165-1,395 µs | 7-8 ms |
| 2,000 | 80-98 µs | 24-25 ms |
| 20,000 | 20-25 µs | 26 ms |

An idle group uses 1.5 to 1.7% of one core in all (`-bench Idle -benchtime 10x`).

Single runs on a shared machine at a load average of about 100:

- An empty replica joins a group with 2 GB of commands in 17 s, and the process of all three peaks at 1.1 GB of memory
  (`-bench Snapshot -benchtime 20x`).
- On 2 cores shared with 8 busy loops, 2,000 commands/s for 60 s see no change of leader, and a p99 of 100 ms.

## Faults under load

Every run below recovered without an operator, gave no wrong answer, and passed each [history check](../docs/concepts/guarantees.md#checking-a-run) but
`latency`. Bold figures miss their [target](../docs/development/testing.md#scenarios).

### One machine

Unless a row says otherwise, the load is the renewal storm at 80% of a capacity that was measured for 30 s. Up to six clusters ran side by side on an otherwise idle 32-core AMD EPYC virtual
machine without IFMA, each with its servers on 2 cores and its generator on 3. They slow each other, so the measured capacity of one build varied by 40%, and the servers' cores were 70 to 100% busy. Each cell has all runs that finished, in order.

```
POPULATION=400000 CAPACITY_DURATION=30s scripts/run-scenarios.sh DIRECTORY 0-1:2-4:NAME,NAME 5-6:7-9:NAME
```

| Scenario | Build | Capacity/s | Within 10 s, % | Other results |
|---|---|---|---|---|
| `mirror-backlog` | 062b1327 | 784, 834 | 99.5, **98.8** of the later orders | No refusal; backlog gone after 26.4, 26.5 s. A third run, at about 880 orders/s, **refused requests** during the drain, and was stopped before its report. |
| `sequencer-backlog` | 062b1327 | 979, 697, 970 | 99.1, 100, 99.6 of the later orders | No refusal; backlog gone after 17.1, 13.9, 16.3 s; longest request 5.9, 5.6, **6.3** s |
| `leader-faults` | 062b1327 | 766 | 99.9 | Longest delivery gap 2.5 s; no refusal |
| `scripts/faults/storm.txt`, with an order timeout of 30 s | c6323861 | 505, 515 | All but 0 and 2 orders, apart from the 10 s around the start of the mirrors' cut | Slowest order 18.1, 17.3 s |
| `shard-outage`, capacity over 20 s | dc86837a | 633 | **75.3** of reachable accounts; 99.99 without the renewals of the dead shard's certificates | Longest request 5.8 s |

The other runs used pinned cores of a **busy, shared machine** with 32 cores, whose speed varies by more than the spare capacity. They ran once, on 9ebb7291 unless noted.

| Scenario | Load | Results |
|---|---|---|
| `mirror-outage`, on c6323861 | The renewal storm at 700/s | Full rate after 5.9 s; longest request 4.9 s; flat memory |
| `sequencer-kills` | Pooled orders at 80% of 1,898/s | **94.1%** within 10 s; longest delivery gap **3.25 s**; longest request **6.4 s**. No order was late in the first 250 s, and nearly all late ones in two episodes of about 2 minutes. |
| `slow-mirror` | Pooled orders at 80% of 1,511/s | p99 **7.7 s**: it exceeded 2 s in 126 of 646 seconds, in a few episodes, the worst while builds ran on those cores. Flat memory. |

The next runs had a capacity measurement of 40 s and pooled new orders. `impaired-leaders` ran on builds from just before e590f7e to e0a1f03, with three clusters side by side and a load average of up to 550.
`cut-off-frontends` ran just before 32bbff7 and on 03d8a6c, and `shard-outage` once on 3e72ab2, with its generator on one core.

| Scenario at 60% | Capacity/s | Within 10 s, % | Other results |
|---|---|---|---|
| `impaired-leaders --volumes` | 1,618, 1,633 | 99.8, 100 | Slowest handover 3.7, 3.6 s; longest gap 4.1, 3.0 s |
| `shard-outage` | 815 | 99.4 of reachable accounts | Longest request 5.7 s |
| `cut-off-frontends` | 1,400, 1,371 | 100, 100 | Longest request 3.7, 5.4 s |

The disk scenarios and `random` were measured at 80% only on 58bd425, where 67 to 91% of the orders finished within 10 s.

### Power loss and partitions

One run on [separate machines](#separate-machines), 25 cores in all: 2 frontends of 4 cores, the sequencer and one shard on 3 machines each,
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

## Overload

Five times the capacity, on the [idle machine](#one-machine), with 5 or 6 cores for the generator. The target is to deliver 85% of the capacity. A refusal over HTTP/1.1 costs a frontend about 28 µs, or 4% of
a pooled order, and half of that is the kernel's read and write. A reset costs 15 µs, and each of the generator's orders makes four attempts.

| Scenario | Build | Capacity/s | Delivered, % | Longest request, s | Other results |
|---|---|---|---|---|---|
| `overload` | dc86837a | 1,813, 1,772 | **81.5, 81.5** | 3.4, 3.5 | Every miss is a refusal |
| `flood` | dc86837a, c6323861 | 1,751, 1,675 | **76.7**, 86.5 | 4.3, 4.2 | All orders of other accounts within 10 s |
| `overload-connections`, with the servers on 1 core | 062b1327 | 423, 444, 530 | **84.7, 73.7, 70.2** | 5.3, 5.2, 5.1 | Every other order had a reset within 6 s |

On 58bd425, `overload --clients http2` delivered 107, **63** and 100%, on the shared machine.

## Greedy clients

The [shared machine](#one-machine), with `--capacity-duration 40s`, and the [greedy clients](../docs/development/testing.md#greedy-clients) on 2 of the shared cores. Readers and mirrors had 2 more
where they were the target. The targets are 99% of the ordinary orders within 10 s, and a node under 1,536 MiB.

| Clients | Commit | Capacity/s | Within 10 s, % | Peak MiB |
|---|---|---|---|---|
| Each of the 11 kinds of `greedy-basic` for 40 s, as a script, on one of two frontends | ee0de2e | 1,705 | 100 beside each | 1,071 |
| `greedy-basic` | 26da456 to e0a1f03 | 1,775, 1,224, 1,607 | **97.9, 98.9**, 99.998 | 944, 723, 753 |
| The same, with the greedy clients on 1 core | just before 32bbff7 | 1,519 | 99.995 | 937 |
| `greedy-all` | 26da456 | 1,922, 1,478 | 99.99, 99.96 | 1,051, 774 |
| The same, with the greedy clients on 1 core | just before 32bbff7, 03d8a6c | 1,488, 1,380 | 99.997, 99.998 | 812, 879 |
| `greedy-all` on the renewal storm and the idle machine, with the greedy clients on 3 cores | dc86837a | 703 | 99.9 | 1,079 |
| `greedy-mirrors` | ee0de2e | 1,937 | 100; no tile failed | 525 |
| `greedy-partial-bundles` | 26da456 | 1,492 | 100; no tile took over 0.44 s | 347 |

Debian's Unbound 1.17.1 with `deploy/unbound.conf`, and name servers 300 ms away, failed none of 2,500 CAA checks/s in runs of 10 s.

## History checks

One run each of `mtca-sim check` ([guarantees.md](../docs/concepts/guarantees.md#checking-a-run)), on the same shared machine.

| Work | Cost |
|---|---|
| The last 4 million entries of a mirror's 10-billion-entry log, with `--copy` on 4 cores | 8.4 s; 6.9 µs of CPU per entry; 119 MB |
| A generated history of 1 million orders, against a small log | 4.2 s; 309 MB |

## Separate machines

The machines are virtual, with 1 to 8 AMD EPYC cores that differ in speed by up to a factor of 2. Their traffic passes through a
tunnel that adds about half to a frontend's CPU time. *Provisioned* cores include the tunnel's, and *used* cores count the server
processes only; neither counts generators or resolvers. Orders have one new name, P-256 keys, Zipf accounts and a fresh http-01
validation, 10% open a new TLS connection, and clients retry. Nodes run with their defaults. Each figure is one run;
[journal/storm.md](storm.md) has the commits and the other attempts.

### Renewals

One run of 002ea67 with [`scripts/storm.py`](../docs/development/load-testing.md#the-storm) on 21 server cores with IFMA: 1,800 renewals/s of the storm mix for 300 s, with mirrors 10 to 160 ms away. A renewal cost the server processes 2,720 µs, and their machines
4,200 µs. In each minute with a killed leader, frontend or archive, at least 99.7% of the orders finished within 10 s. [The journal](storm-rehearsal.md) has the details, and two faults of that build after a cut of three mirrors.
**50,000 renewals/s have not been run.** The sections below are of new, pooled orders.

### The storm

50,000 orders/s for 800 s from 24 [generators](../docs/development/load-testing.md#several-machines) with 1,020,000 accounts. The cluster is the last
row of [Sizing](#sizing): 159 cores provisioned, 67 used. The mirrors are 10, 40, 80, 120 and 160 ms away, and the one at 120 ms gets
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
the mirrors' disks caused it is not known. The sequencer's leader used 1.3 cores, and [the log alone](#the-log-alone) reaches over twice the rate.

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

Allow 2 GiB of memory per node. A million certificates of the storm mix take about 0.9 GB in each replica of their shard, and 0.1 GB on each
sequencer replica, reader and mirror. Sequencer replicas and readers also store a batch record of 10 KB for each [round](../docs/design/log.md#from-a-run-to-a-batch-record),
however few entries it has: 1.9 GB a day at 70 orders/s, for the [retention](../docs/design/log.md#retention) of about 10 days.

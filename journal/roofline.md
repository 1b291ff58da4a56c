# Roofline

CPU time per certificate of 58bd425, over all 18 processes of `mtca dev`, for the [storm mix](../docs/load-testing.md#the-storm-mix)
and for pooled orders with one P-256 name and a fresh http-01 validation. Both ran on an 8-core AMD EPYC virtual machine with the
generator, at 1,000 and 2,500 orders/s, where 6.2 and 5.3 cores were busy; 3,500 pooled orders/s overloaded it. A verify unit was 86 to
100 µs. Each column is one run of 30 to 40 s, and runs differ by 10%. Every sample of the CPU profiles is counted in the first row
that matches its stack.

```
mtca-sim load --dev --storm-mix --rate 1000 --duration 40s --warm-up 10s --ramp 4s --profile-nodes mix
mtca-sim load --dev --rate 2500 --duration 30s --warm-up 8s --ramp 4s --profile-nodes pooled
```

## What an order needs

| Per certificate | Storm mix | Pooled |
|---|---|---|
| Requests | 8.5 | 5 |
| Account signatures | 5.9 P-256, of which 1.1 by a cold key; 1.3 RSA-2048; 0.07 P-384 | 5 P-256 |
| CSR signatures, always of a new key | 0.6 P-256, 0.3 RSA-2048, 0.05 P-384, 0.05 ML-DSA-44 | 1 P-256 |
| TLS handshakes | 0.39, of which 0.15 with ML-KEM | 0 |
| Names, and http-01 connections | 1.8, and 1.5 | 1, and 1 |
| Raft commands of a shard | about 3.8 | 3 |
| Renewal information, and `replaces` | 0.58, and 0.5 | 0 |
| Bytes from and to subscribers | 5.8 KB and 20.3 KB | 3.3 KB and 17.7 KB |

Requests, handshakes, renewals and bytes are measured; the rest follows from the shares. At 50,000/s the mix sends 8.1 Gbit/s from the frontends.

## Frontend

The floor keeps the kernel's TCP and UDP, `crypto/tls`, and full lanes for P-256 and RSA. Its signature costs are the prototype's:
5.4 µs for a known P-256 key and 15.6 for a new one, 3.6 and 6.4 for RSA-2048. Its other rows are the measured ones, so it is a
floor for this machine and rate: a system call here often also wakes the receiver, and on loopback it does the receiver's TCP work.

| Work, in µs | Mix | Floor | Pooled | Floor |
|---|---|---|---|---|
| P-256 signatures, with loading keys and tables | 276 | 52 | 227 | 43 |
| RSA signatures | 81 | 7 | | |
| P-384 and ML-DSA signatures | 82 | 82 | | |
| Handshakes, with accept and close | 239 | 239 | | |
| System calls for subscribers' requests and responses | 176 | 176 | 88 | 88 |
| System calls for validation | 205 | 205 | 96 | 96 |
| System calls for DNS | 72 | 72 | 32 | 32 |
| TLS records | 98 | 98 | 46 | 46 |
| RPC, with its system calls and TLS | 260 | | 83 | |
| ACME handlers, CSR checks, accounts | 238 | | 91 | |
| Scheduler, channels, timers | 197 | | 78 | |
| Allocation and collection | 166 | | 54 | |
| HTTP/2 and HTTP/1.1 | 152 | | 27 | |
| Validation and DNS, outside the kernel | 139 | | 50 | |
| JSON and JWS | 101 | | 40 | |
| **Sum of the profile** | **2,490** | **931** | **916** | **305** |

## All roles

| Role, in µs | Mix | Pooled | Floor | Forced work |
|---|---|---|---|---|
| Frontend | 2,582 | 955 | 931, and 305 | above |
| Shard, 3 replicas | 1,037 | 366 | 57, and 45 | an estimated 5 µs for each command and replica |
| Sequencer, mirrors and readers | 756 | 208 | 36 | for each of 10 copies 2 hashes and compression, about 2 µs; signatures for each round; one proof |
| **Total** | **4,375** | **1,529** | **about 1,020, and 390** | |

The shard's profile of the mix has 891 µs: state machine 152, RPC 148, log writes and fsync 129, memtable 112, Raft 94, compaction 75,
scheduler 74, Pebble reads 67, and 41 others. A reader's has 180, of which 61 read batch records for `replaces`
([renewal-cost.md](renewal-cost.md)).

## What follows

- 58bd425 is at 4.3 times the floor for the mix, and 3.9 times for pooled orders.
- The mix costs 2.9 times as much as pooled orders here, but part of that is the lower rate. Sequencer, mirrors and readers used 0.74 cores
  at 1,000/s and 0.52 at 2,500/s: they pay for each round, not for each certificate. So do RPC, fsync and the scheduler, in part. On 32
  cores at 12,000/s the pooled total was 1,100 µs, with 70 for those three roles. **Compare only runs on the same machine, and say at
  which rate.** A cheaper server reaches a higher rate, and gains again from it.
- The profile is flat. Signatures are a tenth of the mix's total, and full lanes would save 7%. The rows without a floor are half of a frontend,
  and the roles behind it 41% of the total, so 0.6 needs both.
- My guess that cold accounts and renewals would dominate the mix was wrong: fetching accounts takes 20 µs of a frontend, and
  renewal information and `replaces` 31. Names and connections matter more.
- Polls are not the server's choice. With held responses no client polls a pending object, except for hanging sites. certbot and Caddy read
  objects that they know to be valid, 0.5 requests per certificate, whatever the answer was.

The rest is spread over hundreds of functions. Building an entry takes 5 µs in a microbenchmark, where its data is in the cache, and 9 to
12 µs in a busy frontend. A request's stack, TLS state and buffers were last touched 20 to 300 ms earlier, and a load that misses the cache takes
about 190 ns. What is left looks like such misses; that is inferred, because the machines have no performance counters.
[storm.md](storm.md) has the bytes of the other roles on the network and on disk.

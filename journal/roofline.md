# Roofline per role

Per certificate, for one P-256 name, a fresh http-01 validation and a pooled connection. A verify unit is about 82 µs on
an idle core of the 32-core virtual machine and about 112 µs while its sibling threads are busy; the times below are from
the busy state.

## Frontend

The floor is what the protocol forces: signature checks and system calls. The shares are from a CPU profile of one
frontend at 1,750 certificates/s (1,062 µs per certificate).

| Work | Count | Share | µs | Forced |
|---|---|---|---|---|
| Account signatures, with tables | 5 | 15% | 162 | yes; 6 units with `crypto/ecdsa`, CSR included |
| CSR signature, new key | 1 | 7% | 76 | yes |
| System calls: 5 requests and responses, a TCP connection, DNS batches | about 30 | 22% | 231 | yes |
| TLS records | 10 | 3% | 32 | yes |
| **Floor** | | **47%** | **501, or 4.5 units** | |
| HTTP parsing, headers, deadlines | 5 | about 11% | 115 | no |
| Allocation and collection | | about 8% | 85 | no |
| JSON and JWS | 5 | about 6% | 65 | no |
| Scheduler, channels, timers | | about 8% | 85 | no |
| RPC, caches, policy, entry, metrics, the rest | | about 20% | 210 | no |

On loopback the system calls include the receiver's share of the kernel's TCP work.

No function outside the floor has more than 4%. Building an entry takes 5 µs in a microbenchmark, where its data is in
the cache, and 12 µs here. On a server a request's stack, TLS state and buffers were last touched 20 to 300 ms earlier,
with thousands of requests in between. What is left looks like cache misses, spread evenly; that is inferred from
the profile, not counted.

Network: 3.3 KB in and 17.6 KB out to the subscriber, of which the certificate is 14 KB. At 50,000/s that is 7 Gbit/s,
all from the frontends. Disk: none.

## Other roles

| Role | Work that is forced | Floor | Measured at 12,000/s |
|---|---|---|---|
| Shard, 3 replicas | 3 Raft commands, 7 keys and 1 index lookup per order | 3 × 24 µs for Pebble | 152 to 170 µs |
| Sequencer, 3 replicas | 2 hashes and compression per entry; 3 signatures and up to 15 verifications per round | 3 × 2 µs + 2 µs | 29 to 31 µs |
| Mirror, 5 | 2 hashes and decompression per entry; 3 signatures and 2 fsyncs per round | 5 × 2 µs + 5 µs | about 20 µs |
| Reader, 2 | copying the entry; one proof | 2 × 1.6 µs + 8 µs | about 20 µs |

These roles work in batches, 4 to 50 a second. Their cost per certificate falls with the rate, and at 12,000/s it is still
mostly the cost of the batch: waking up, one fsync, a few TLS records. [storm.md](storm.md) has their bytes on the network
and on disk.

The whole floor is about 610 µs or 5.5 units, and the system is at about twice that.

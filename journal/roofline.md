# Roofline per role

Per certificate, for one P-256 name, a fresh http-01 validation and a pooled connection. A verify unit is about 82 µs on
an idle core of the 32-core virtual machine and about 112 µs while its sibling threads are busy; the times below are from
the busy state.

## Frontend

The floor is what the protocol forces: signature checks and system calls. The shares are from the CPU profiles of two
frontends at 2,250 certificates/s each (816 µs per certificate) on a busy machine. The first profile, before
[the second pass](frontend-speed.md#second-pass), had 1,062 µs with a floor of 501.

| Work | Count | Share | µs | Forced |
|---|---|---|---|---|
| Account signatures, with tables | 5 | 15% | 123 | yes; 6 units with `crypto/ecdsa`, CSR included |
| CSR signature, new key | 1 | 8% | 64 | yes |
| System calls for subscribers' requests and responses | 15 | 10% | 82 | yes |
| System calls for the validation's connection and DNS batches | about 13 | 14% | 116 | yes |
| TLS records | 10 | 5% | 39 | yes |
| **Floor** | | **52%** | **424** | |
| ACME handlers: caches, policy, entry, metrics | | 12% | 94 | no |
| Scheduler, channels, timers | | 10% | 84 | no |
| Allocation and collection | 390 objects, 35 KB | 10% | 83 | no |
| Validation and CAA, outside the kernel | | 5% | 38 | no |
| JSON and JWS | 5 | 4% | 35 | no |
| RPC | about 5 | 4% | 33 | no |
| HTTP parsing, headers, deadlines | 5 | 3% | 20 | no |

On loopback the system calls include the receiver's share of the kernel's TCP work.

The rest is spread over hundreds of functions. Building an entry takes 5 µs in a microbenchmark, where its data is in
the cache, and 9 to 12 µs here. On a server a request's stack, TLS state and buffers were last touched 20 to 300 ms earlier,
with thousands of requests in between, and a load that misses the cache takes about 190 ns. What is left looks like such
misses, spread evenly; that is inferred from the profile, because the machine has no performance counters.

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

The whole floor is about 530 µs, and the system, at 1,100 µs, is at about twice that.

> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). Of that code, the product has the generator's storm mix, and fixes that other entries describe.

# The storm mix on separate machines

**Target.** 50,000 certificates/s of the storm mix for 800 s on 200 provisioned cores, with 99% within 3 s. **It is missed.** A cluster of 439 cores
carried the rate for 410 s, and fell to 23,000/s when all orders became renewals. [storm.md](storm.md) describes the machines; all had IFMA.
Each frontend's machine also ran its DNS server. Every row is one run.

| | Frontends | Shards | Offered | Result |
|---|---|---|---|---|
| Rehearsal, at 88ccb6b | 3 x 5 cores | 3, on 3 x 2 cores | 5,400/s | About 3,000/s |
| The same | | | 3,300/s | No miss. 2,801 µs per certificate; the frontends' machines were 70 to 84% busy. |
| 200 cores, at 700c869 | 30 x 5 | 9, on 9 x 3 | 50,000/s for 30 s | 26,312/s. Frontends and shards were both saturated. |
| 388 cores, at cde12e6 | 64 x 5 | 15, on 15 x 3 | 51,300/s | Overloaded from about 30,000/s, then about 17,000/s. Stopped after 3 minutes. |
| 439 cores, at cde12e6 | 64 x 5 | 12, on 12 x 8 | 51,300/s for 800 s | The rate for 410 s, then 23,000/s; see below. |

## Why 200 cores are too few

Of a frontend machine's 5 cores, the frontend got 2.3, the tunnel and its virtual device 1.1 to 1.5, the DNS server 0.3, and the host took up to 0.7. That
is about 1,000 orders/s. I had planned for 1,700, from the cost on one machine. Here the frontend alone costs 2.1 to 2.7 ms instead of 1.2: it has a
fraction of the rate, 32 HTTP/2 connections from every generator, and a link to every shard, so little is batched.

## The shards

I sized the second large cluster by its frontends, which was wrong again. A shard's leader took 1.1 to 1.8 cores, and its machine's tunnel another one.
On 3 cores event loops stalled for over a second 36 times. Leaders handed over for latency 38 times and to the preferred replica 22 times, which put two of
them on some machines. 29% of a leader's profile was reads from Pebble, nearly half of them of accounts that are used once. On 8 cores nothing stalled in the first half.

## Renewals

At 450 s every order became a renewal of a random earlier certificate. The four readers went from about 50% idle to 0 to 5%, for 25 s, and deliveries
stopped for 5 s. Two lookups per renewal, for renewal information and `replaces`, each decompress an entry bundle or read a batch record the first time.
Proofs have their own queue, but share the readers' CPU. I did not profile those 25 s, so the cause is inferred from the later profile.

The readers then recovered, but the cluster did not: it delivered 23,000/s for the remaining 390 s. Frontends were 25 to 35% idle, and the gate of the one that I read
had refused nothing. Its 341,000 refused new orders therefore came from elsewhere, probably from calls to shards that timed out. Shard machines were 20 to 50% idle. In their
leaders 45% of the profile was reads off the loop, and another 26% was spent in the goroutines that receive RPCs, mostly in the lookups of reusable
authorizations and of the replaced certificate. A cold read there delays every later call on that stream. **The next bottleneck is cold reads in a shard's leader**;
whether it is their CPU time, the disk or those streams is not isolated. A retry of a stored order with `replaces` also got 409, 6,900 times on that frontend.

No test on one machine showed this. Its renewals are of certificates from the last minute, which are still in the shards' memory.

## A wrong answer

455 of 18 million requests for renewal information got 404 for a certificate that existed. A reader waited a second for an unknown serial number and then
denied it, although it was more than a second behind. It now answers only if its last head is recent or it has been waiting for the next one
(`TestReaderThatLagsDoesNotDenyACertificate`). A reader so starved that a head waits 250 ms in its socket can still look idle; asking the sequencer
would close that, but renewal information must not call it. The storm was not repeated after the fix.

## Also seen

- The cut between the sequencer's leader and the mirrors stopped deliveries twice for about 2 s. The killed leader stopped them for less than a second.
- Once the landmark's downloads began, the median rose from 1.3 to 3.0 s, and deliveries came in waves. A round took 0.21 s when I sampled it. The cause is unknown.
- 99% within 3 s is out of reach for any CA on this mix: certbot sleeps 2 s, and a site takes up to 1.5 s for each of 10 names. A lightly loaded cluster on one machine has 96.3%.
- "Reading orders again" timed out on all generators, after about a quarter of its sample.
- Each generator's check reads a whole copy of the log. 48 of them on four readers, at 110 MB/s each, had not finished after 5 minutes, and the machines were lost before the results were collected.
- 100,000/s was not run.

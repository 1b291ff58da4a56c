# The renewal storm on 8 cores

**Target.** With all servers on 8 cores, twice the rate of 72de1a0, with 99% of the orders within 10 s for 5 minutes.

**Method.** A short version, on an idle 32-core AMD EPYC without IFMA: `taskset -c 8-31 mtca-sim load --dev --server-cpus 0-7 --storm-mix --renewal-fraction 1 --hang-fraction 0 --order-timeout 10s`, for 14 s
after 6 s of warm-up, on 140,000 certificates. The versions alternated. Each run offered 10% more than the previous one of its version, or 97% of what that had delivered if it fell behind.

| Version | Offered/s | Delivered/s | Within 10 s | p50, p99 in s | Cores used | All servers, µs | Frontends, µs |
|---|---|---|---|---|---|---|---|
| 72de1a0 | 2,200 | 2,169 | 100% | 1.10, 5.5 | 7.2 | 3,328 | 1,864 |
| | 2,420 | 2,366 | 99.997% | 1.01, 5.3 | 7.4 | 3,128 | 1,843 |
| | 2,660 | 2,611 | 100% | 0.99, 5.1 | 7.4 | 2,839 | 1,692 |
| Now | 4,400 | 3,475 | 91.4% | 2.95, over 10 | 7.7 | 2,226 | 1,593 |
| | 3,370 | 3,291 | 99.998% | 0.76, 4.9 | 6.3 | 1,907 | 1,372 |
| | 3,710 | 3,601 | 99.996% | 0.80, 5.1 | 7.1 | 1,969 | 1,424 |

**The target is missed.** 72de1a0 sustains at least 2,660/s, and this version at least 3,710/s but not 4,400. The ratio is about 1.4, and at most 1.65. Neither limit was found exactly, and 5 minutes were not run.

**The limit is CPU time,** of which frontends take 72%: the overloaded run used 7.7 of the 8 cores. On 2 cores of a Xeon the servers likewise used 1.99, and delivered 877 of 1,000 renewals/s, against 791 of 800.
Twice 2,660/s leaves 1,500 µs for a renewal, which the frontends [nearly use alone](frontend-switches.md#what-is-left).

**Wrong guess.** I had expected the ratio of the costs on 32 cores, which is about 0.55. But 72de1a0 gets cheaper as it fills its cores, probably because its batches grow and fewer threads wake. This version has that gain on an idle machine already, from its
ticks and its batch period. The small population also spares 72de1a0 its cold reads: on 10 million certificates its shards took 946 µs instead of about 550.

The overloaded run cost 13% more for each certificate than the one at 3,710/s. It was the first on its machine, and the first run of 72de1a0 was its dearest too, so the share of the overload is not known.

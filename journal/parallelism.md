# Threads and sleeping

**Problem.** The same frontend cost 1,080 µs per certificate on 8 cores and 1,290 µs on 32. The profile had 11% in the
scheduler and was otherwise flat. A process that uses 6 cores of 32 wakes a sleeping thread for nearly every request, and
that thread starts on a core whose caches hold something else.

## Fixed limits

12 shared cores, 3,000 certificates/s, one run each, in µs per certificate:

| GOMAXPROCS of frontends / others | Frontends | Shards | Total | p99 |
|---|---|---|---|---|
| 12 / 12 | 1,452 | 422 | 2,132 | 0.53 s |
| 1 / 1, with 5 frontends | 1,055 | 340 | 1,598 | 0.83 s |
| 2 / 1 | 984 | 307 | 1,490 | 1.53 s |

A fourth run with 3 / 2 collapsed while other jobs took the cores. On 8 cores, a limit of 2 at a load that needed 2.1
halved the goodput. So a low limit gains up to 30%, and a fixed one is unsafe.

## A limit that follows the load

CPU time alone cannot steer it: on a contended machine a saturated thread shows 70%. The runtime's scheduling latency
cannot either, because under overload the queue is in the kernel's list of ready sockets. The governor therefore uses
the admission gate's probe, a byte through a pipe, to raise the limit, and CPU time to lower it. A single late sample is
ignored, because every round releases a quarter second of certificates at once.

By itself, on the 12 cores: 2,024 to 1,741 µs in total, and the median latency rose from 0.39 to 0.47 s.

On separate machines at 50,000/s the first version saved little and raised p99 from about 2.2 s to 2.5-4.8 s. It now also
adds a thread while the mean delay exceeds 15 ms, and an explicit `GOMAXPROCS` turns it off. A busy sequencer or mirror has
no limit, which would cost it 27% of its highest rate ([mirror-uploads.md](mirror-uploads.md)).

## The runtime's monitor thread

Process CPU time was 25% above what the shards' profiles showed. Per-thread accounting found it in `sysmon`, which the
profiler does not sample: 22 to 28% of a shard, sequencer or reader, and 3% of a frontend. It polls every 20 µs after each
wake-up before it backs off, and these roles wake 50 to 200 times a second.

A timer slack of 1 ms stretches those sleeps. It cannot be set on another thread without a privilege, and `sysmon` exists
before `main`, so `mtca serve` sets it and executes itself again. By itself: shards 379 to 315 µs, sequencers 125 to 107.

## Both, on 32 idle cores

Server CPU per certificate in 3 alternating runs:

| Workload | Before | After | p99 before | p99 after |
|---|---|---|---|---|
| Fresh, 12,000/s | 1,704, 1,377, 1,564 µs | 1,299, 1,178, 1,287 µs | arrivals dropped, 0.98 s, dropped | 1.05, 1.05, 0.89 s |
| Reused, 16,000/s | 957, 899, 966 µs | 720, 763, 765 µs | 1.18, 0.51, 0.69 s | 0.71, 0.73, 0.70 s |

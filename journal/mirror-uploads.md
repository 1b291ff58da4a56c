# Uploads at 500,000 entries/s

## Problem and roofline
The sequencer and 5 mirrors must certify 500,000 entries/s, and a mirror may spend 5 us per entry. There is one round
at a time and one upload per mirror, so the wall time of that upload matters too: at w us per entry, rounds grow without
bound as the rate nears 1/w. Anything serial has a budget of 2 us.

For entries of 241 bytes a mirror must decompress (0.56 us in the profile below), hash the leaf (0.27) and one node
(0.20), and write about 90 bytes (0.15): 1.2 us. The network carries 57 bytes per entry and mirror, 29 MB/s.

## Encoding
`BenchmarkAddEntries`, 125,000 entries to a real disk, 3 runs on a shared machine at load average 100, before read-ahead:

| Body | Bytes per entry | Mirror CPU per entry, ns |
|---|---|---|
| Uncompressed | 244.0 | 1,697, 1,535, 1,723 |
| One gzip member | 55.8 | 2,065, 1,987, 2,142 |
| **One member per bundle, stored as received** | 57.5 | 1,567, 1,518, 1,382 |

I expected recompression to double the mirror's cost; it adds 0.5 us. The larger gain is at the leader, which would
otherwise decompress and compress each bundle for each of 5 mirrors, at 0.6 us per compression. The mirror accepts all
three. It keeps a received member only if that has no optional header field and is smaller than its contents, because
anyone can upload and the bytes are served to others. Sunlight accepts a body of many members.

Azul's mirror reads only the first member, and refused every upload. One member is therefore the default, and a mirror asks for
several with a response header. A retry after a 400 would have needed no header, but 400 has other causes, and the first upload to
such a mirror after each change of leader would have failed.

## The whole log
`mtca-sim log-bench` on an idle 32-core machine, alternating with `baseline`, entries/s in 3 runs each:

| Version | 500,000/s offered | 1,200,000/s offered |
|---|---|---|
| `baseline`, beside the next row | 376,646, 426,533, 441,604 | 412,229, 420,128, 417,146 |
| The mirror decompresses ahead on a second goroutine | 456,480, 476,224, 459,409 | 447,842, 443,737, 323,168 |

The run of 323,168 waited 82 s for its virtual CPUs. I had guessed that the mirror's serial 1.5 us was the limit, and
expected over 600,000/s from read-ahead. It gained 7 to 8% and costs a mirror 0.2 us of CPU. A profile then showed the
leader's event loop at a third of the leader's 6.5 us per entry. Of the loop's time, 35% checked leaf hashes and parsed
entries, 22% encoded Raft messages, 15% appended to the store and 14% encoded proposals.

So the checks of a run now use one goroutine per 512 entries:

| Version | 500,000/s offered | 1,200,000/s offered |
|---|---|---|
| `baseline`, beside the next row | 319,455, 392,867, 423,196 | 375,426, 389,871, 406,491 |
| Read-ahead and parallel checks | 409,337, 475,850, 492,174 | 447,001, 467,394, 521,468 |

The first pair ran on a busy host. Together the two changes gain 20% at saturation (medians), against 6% for read-ahead
alone. The parallel checks were not run without read-ahead.

That met the target in one run of three.

## Copies on the leader's loop, and threads
Two changes, which were not timed separately. An RPC payload of 64 KiB or more joins its frame by reference; that copy was
0.25 us per entry of the loop's 1.27 in a profile. A run is encoded by the goroutine that received it; that was 0.10 us.

By then nodes adapted `GOMAXPROCS` to their load ([parallelism.md](parallelism.md)). Entries/s on an idle 32-core machine:

| Version | 500,000/s offered for 12 s | 1,200,000/s offered |
|---|---|---|
| `baseline` | 359,391, 443,979, 440,699 | Not run |
| Fewer copies, adaptive threads | 452,802, 444,571, 445,798 | 409,999, 420,571, 387,004 |
| **Fewer copies, `GOMAXPROCS=32`** | 489,212, 483,458, 485,654 | 572,856, 563,135, 538,077 |
| The same on tmpfs, to find the disk's share | Not run | 645,148, 655,950, 643,787 |

The adaptive limit saved 10 to 15% of CPU time and cost 27% of the highest rate. It aims at threads that are busy 75% of the
time, and sees no reason for more. The likely cause is that the loop waits behind compression, and that the parallel checks
of a run find no free thread. So a sequencer or mirror now has no limit while it uses more than half a core. At the storm's
rate the leader should need 0.3, and keep the saving. On 12 shared cores at 280,000/s, where the metric `go_sched_gomaxprocs_threads`
showed the limit lifted, p99 was 0.61 and 0.96 s, against 1.05 and 0.76 s with a fixed value. This default has not been
timed on 32 idle cores.

`MaxUncertifiedEntries` was the other suspect and is unchanged: with a p99 under 1 s, at most about half of it is in use.
The shared disk costs 14%. The loop still spends about 1 us per entry: 29% appending to the store, 19% encoding the Raft
message for each follower, 15% copying the proposal and 13% decoding the run.

## Hashing and writing during the upload
The default then measured 458,000 to 473,000/s, and I blamed the adaptive threads again. That was wrong: those runs were on
a slower host than the ones with `GOMAXPROCS=32`. Side by side on one host, the default gave 395,784, 468,919 and 467,363/s, and
the fixed value 465,460, 461,707 and 465,964/s.

With a median of 1.5 s and a p99 of 2.1 s, rounds took about 1 s, so the upload's serial time was at its budget of 2 us. A mirror
now hashes each package on a goroutine of its own, and writes every 65,536 entries while it receives more. The two were not
timed separately. Alternately on an idle 32-core machine, with default threads:

| Version | 500,000/s offered | p99 | 1,200,000/s offered | Mirror CPU per entry |
|---|---|---|---|---|
| Before | 465,141, 486,247, 486,426 | 2.87, 0.86, 1.04 s | 538,350, 552,070, 519,060 | 2.15, 1.75, 1.75 us |
| After | 488,355, 488,620, 487,147 | 0.89, 0.73, 0.83 s | 617,079, 592,041, 580,702 | 2.02, 1.87, 1.96 us |

This host was a faster one. The change was not timed on the slower host, where a gain of 10% would leave little margin.

## Distant mirrors
A TUN device in a network namespace delayed packets by 80 ms per round trip, with BBR. A trace of `log-bench` at 100,000 entries/s showed
two causes of long uploads.

- A connection starts slowly. The first upload of 2.8 MB took 1.8 to 3.3 s, and later ones of 1.2 MB take 0.13 s. I suspected BBR's pacing, but
  CUBIC was no better: a p99 of 2.7 and 6.8 s over the first 10 s.
- If `add-entries` overtakes `add-checkpoint`, the mirror answers 409 and closes the connection, and the start repeats. That happens whenever
  `add-checkpoint` needs a new connection, so the delay now counts from the moment when that request has been written.

With [overlapping rounds](sequencer-rounds.md#overlap) an upload is about 1 MB, far below the send buffer of 4 MiB. The changes were not timed
separately. The p99 in seconds at 100,000/s, alternately on 8 cores with an MTU of 60,000:

| | 58bd425 | Now |
|---|---|---|
| After a warm-up of 8 s | 0.61, 0.73, 0.82 | 0.60, 0.64, 0.60 |
| The first 8 s after a step from idle | 1.85, 4.57, 8.64, 4.91 | 1.97, 2.31, 4.90, 1.93 |

So the limit that I had expected at this rate was mostly the start of the connections, which remains. Without a delay, the highest rate on those
cores is unchanged: 229,000, 233,000 and 244,000/s before, and 217,000, 240,000 and 237,000/s now.

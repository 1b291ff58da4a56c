> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). [frontend-roofline.md](frontend-roofline.md) says which of the reviewed parts the product has.

# Review of the fast paths

**Problem.** The speed changes after 79299c9 replaced library code with hand-written parsers, encoders and system calls. A model
that wrote none of them read them for wrong answers, lost data, races, leaks and hangs. All findings are model-labelled.

## Faults

| Fault | Evidence before the fix | Fix |
|---|---|---|
| A reused validation socket had a predictable initial sequence number. | `TestInitialSequenceNumberDoesNotFollowFromThePreviousConnection`: 39 of 40 numbers were the previous one plus 65,486. | Each connection has a new socket. |
| gVisor accepts `UDP_SEGMENT` and ignores it, so several DNS queries left as one datagram. | Its source, and `TestDatagramsKeepTheirBoundariesWithoutSegmentationOffload`, which imitates it with seccomp. gVisor itself was not run. | The option is read first, which fails there. |
| On a path that drops segmented datagrams, the retransmissions were dropped too. | `TestLookupsSucceedOnAPathThatDropsSegmentedDatagrams`: both lookups failed. | Retransmissions are not segmented. Such a path still costs 0.5 s per batch. |
| A listener measured idle time on the wall clock. After a backward step it evicted nothing, so a full one accepted nobody. | With the clock offset of the chaos build and a step of one hour, no connection was accepted in 6 s; after the fix, in 2 s. That test is not in the repository, because it patches the runtime. | The monotonic clock. |
| `TestHTTPRedirects` failed under the race detector, which does not take raw system calls for synchronization. | Its report. | The test's variable is atomic. |

**The sequence number** is the serious one. `connect` with `AF_UNSPEC` discards a socket's data and errors, so no bytes passed from
one site to another. But Linux starts the next connection at the old sequence number plus the peer's largest window plus 2, and
the previous peer knows both. The idle sockets were a stack, so that next connection came at once. An applicant could validate its
own name, and then forge the handshake and the response of another name from off the path, with only the source port to guess. No
such attack was built. Only `TCP_REPAIR` sets the number, and that needs `CAP_NET_ADMIN`, so reuse and its gain of at most 2% are gone.

## Checked without a finding

| Subject | Result |
|---|---|
| Address checks | `Dial` still gets only addresses that `findAddresses` has checked, after a redirect too. |
| DNS source ports | Each attempt has a new socket, and so a port from the kernel. |
| Descriptor reuse | A connection's mutex covers each system call and `Close`. An event carries an ID that no successor shares. |
| Raw system calls | All descriptors are non-blocking, no socket lingers, and each pointer is converted in the call's argument list. `NewRawStream` repeats after `EINTR`. |
| SYN filter | It drops only SYN segments, lists only refused networks, and is detached when the last block ends, at most 2 s of monotonic time after the last refusal. It is absent behind the PROXY protocol (`TestNoFilterIsAttachedBehindTheProxyProtocol`). |
| A reader's head | A write that is torn at any byte leaves the previous head, and the first write after a start makes a new file (`TestTornHeadLeavesThePreviousOneAndAllowsTheNext`). |
| The batch period on the wall clock | The clock gives only the phase. Each wait is a monotonic timer of at most one period. This was read, not run. |
| Race detector | The tests of `frontend` with `jws`, `httpsserver` and `quota`, `socketloop`, `validation`, `resolver`, `profile`, `acme`, `admission`, `connectionlimit`, `rpc`, `reader`, `logstore`, `mirror` and `mirrorclient`. |
| Other platforms | `GOOS=darwin GOARCH=arm64 go build ./...` and `GOARCH=arm64 go vet ./...` pass. |

Two limits remain:

- A load balancer that hides its clients' addresses without the PROXY protocol is one network. While the listener is full of its busy
  connections, the filter drops its health checks too.
- A reader that is killed between the append of a head and its `fdatasync` starts from that head. A later power loss can return it to the
  previous one, and it then fetches the difference again.

## Paths that duplicate a library

The ratios are a frontend's CPU time from [frontend-counts.md](frontend-counts.md), where no path was measured alone. The times are
medians of 3 runs in a loop on an AMD EPYC virtual machine. They understate the gain, because in a frontend this code is not in the cache.
One percent of a certificate is roughly 7 µs. Each path was fuzzed against its library for 4 minutes, with no difference.

| Path | Gain in the frontend | Time against the library | Fuzz inputs | Kept |
|---|---|---|---|---|
| `newOrder` payload | It was 1.1% of the profile. | 0.11 against 0.40 µs | 3.1 million | no |
| X.509 extensions | They were 0.6% of the profile. | 0.23 against 1.36 µs | 1.9 million | no |
| `ScanPlainObject` | 0.96 to 0.97, with the next two | 0.41 against 0.59 µs per request | 2.8 million | no |
| `parsePlainResponse` | the same runs | 0.23 against 1.35 µs | 2.1 million | no |
| `requestHead` | the same runs | not timed | 2.7 million | yes |
| `AppendJSON` | 0.94 to 0.97, with the offload and two other changes | 0.70 against 3.75 µs per order | 1.0 million | yes |

The four that are gone gained under 1% each, by the profile or by these times. `requestHead` has no library path beside it.

With segmentation offload, sending and receiving a query on loopback took 2.9, 2.2, 1.3 and 0.9 µs in runs of 2, 3, 8 and 48
queries of one size, against 3.6 µs. That was before the read of the option, which adds a system call to each run.

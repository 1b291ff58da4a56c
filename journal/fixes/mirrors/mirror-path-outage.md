# A 10 s outage of three mirrors stopped deliveries for 15 s

**Found by** a storm on separate machines, where the outage dropped packets. Earlier tests reset connections or paused processes.

**Cause.** TCP doubles its retransmission timeout. From 0.36 s it sends at 0.4, 1.1, 2.5, 5.4, 11.2 and 22.7 s, and so does the mirror if its response was lost. The requests in progress ended only at their timeout of 15 s.

| Option | Outcome |
|---|---|
| A shorter timeout | It also aborts a mirror with a slow disk, and Tessera, which loses the whole upload. |
| `TCP_USER_TIMEOUT` with keepalives | It also aborts a connection whose receive window stays closed, so the same. |
| A successful probe aborts the requests | The probe is itself a request on a pooled connection, with a timeout of 5 s, and further mirrors have none. |
| **Connection attempts while a request is stalled** | Chosen. The mirror's kernel answers them however slow the mirror is. After one has failed, four start each second, and the first success aborts the stalled requests, probes included. |

`mtca-sim log-bench` at 50,000 entries/s on an idle machine, with mirrors [10 to 160 ms away](../../order-latency.md), and all packets of the nearest three dropped for 10 s. Both variants ran at the same time, three times:

| | Longest wait of an entry, s |
|---|---|
| Before | 17.4, 16.8, 17.3 |
| After | 11.3, 12.4, 12.6 |

In one trace the requests ended 0.14 to 0.26 s after the outage. The rest is new connections, and their slow start with a backlog of 28 MB.

A slow mirror gets one empty connection a second. An outage of under 2 s is left to TCP. A single connection that a middlebox has forgotten still waits for 15 s.

**Tests.** `TestRequestThatStalledInAnOutageEndsWithIt`, `TestRequestToASlowServerIsNotAborted`.

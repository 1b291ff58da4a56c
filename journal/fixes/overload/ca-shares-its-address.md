# The CA waited behind a client with its address

**Found by** an audit of the limits in this journal (model-labelled), in [the shares of connections](../../connection-shares.md#what-failed).

**Symptom.** Clients saturate 3 mirrors from the CA's address. After a change of leader, nothing is issued until they leave.

**Cause.** Until its first valid upload, a connection of the CA is known only by its address, which is preferred only while it holds few connections.

**Fix.** `listen.uploads` is a second listener with its own connections and memory, and without the gate. The sequencer sends everything there, reads too: a new leader
fetches `/checkpoint` before it accepts a run, so using the listener only as `url` beside a public `monitoring_url` would have kept the wait.

| Option | Why it lost |
|---|---|
| Preferring the address without a bound | It exempts those clients too. |
| A token or signature in each request | The connection must be accepted and read first, and can be evicted before that. tlog-mirror has no credential. |
| A second listener by default | Without a firewall rule it would be a way around the gate for everybody. |

**Numbers.** Five mirrors shared one core, and 18 greedy clients of `greedy-mirrors-all` used three of them from 127.0.0.1. The leader was killed three times, and one order followed each kill.

| | Time of each order |
|---|---|
| Public listener | over 20 s, over 20 s, 19.7 s |
| `listen.uploads` | 0.9 s, 0.9 s, 0.6 s |

**Left.** A mirror of another implementation has its own limits.

**Test.** `TestCAWithAnUploadURLNeedsNoResponseFromThePublicListener`.

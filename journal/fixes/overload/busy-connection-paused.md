# A provider's HTTP/2 connection starved beside greedy clients

**Found by** the scenarios `greedy-basic` and `greedy-all`, after [the fix for retries](greedy-retries-went-ahead.md): 96.7 and 85.7% of the ordinary orders within 10 s. Most took
1.3 s, while nearly a fifth timed out, some during their download. A fifth is the share of the subscribers on one HTTP/2 connection.

**Cause.** An admitted request pays for its input, but only when it is answered, and a connection could save only 2 ms of that, or about 33 requests. On a busy CPU more
arrive between two reads. The connection then waited at the gate among the greedy clients' payments, with all of its streams. I first suspected that the provider had lost its reward, which
the timeouts of finalized orders contradicted.

**Fix.** A connection may also save for one successor of each request in progress. A larger constant would have let thousands of connections save while the CPU is idle.

**Cost.** None known.

**Test.** `TestBurstOfAdmittedRequestsDoesNotPauseABusyConnection`.

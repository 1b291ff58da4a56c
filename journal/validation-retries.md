# Retries replace the attribution of timeouts

**Problem.** Six known issues had one cause: the validator decided, for each timeout, whether the CA or the site was at fault. It had
grown link samples, two recursion monitors for each resolver, a liveness probe every 100 ms and a history of IPv6 use. Each rule fixed one case and left or
caused another ([uplink](uplink-outage-failed-challenges.md), [short outage](short-uplink-outage-fails-a-challenge.md), [restart](resolver-restart-blamed-a-slow-domain.md),
[IPv6](ipv6-outage-at-the-start.md)).

**No design can attribute a timeout.** A router of the CA that drops the packets for one network, and that network's own router, give
the same packets to every probe. Only time separates them. A site that is broken must get its answer before stock clients give up, for which we allow 20 s. So
an outage that is longer than that, and that no probe or perspective can see, must fail a healthy site. That is the stated limit.

## Design

An attempt in which any step got no answer is repeated until 17 s after the start. The other 3 s are for storing and polling the result.
Evidence of the CA's own fault no longer decides single timeouts. It matters only at the end, and only if it lies in the second half of the period, so it may be coarse.

| Question | Choice | Rejected |
|---|---|---|
| Where do retries run? | In the validator, so that CAA checks and perspectives get them too | In the frontend, with the period's start in the shard: it needs no memory, but clients poll up to 30 s apart, so one attempt during a short outage would be final. |
| Is SERVFAIL definite? | No. Unbound gives it at once when the machine has no route. A broken zone now fails after 17 s instead of 0.5 s. | Extended DNS errors: "no reachable authority" is the same for both causes. |
| IPv6 gets no answer, and IPv4 a wrong one | Not definite, because a site may serve only IPv6. | Racing both families: the wrong answer would win. |
| A slow site at the end of the period | The first attempt keeps 5.5 s for each step, up to 40 s. | One deadline for everything: it fails a healthy site with four responses of 5 s. |
| What ends an outage's excuse? | The check returns a local failure, and a poll starts a new period. | Extending the period in memory: an outage of minutes would hold every order of the storm. |
| The probe | One random name a second. After a failure 8 names, of which most must fail. | One failed probe, as before: a few silent root name servers excused every failure. All 8 failing: an overloaded resolver answers some. |
| Perspectives | One attempt each after 10.5 s. If a quorum passes, the challenge stays open. | Not asking. The price of asking is that a site which blocks only the frontend gets no final answer. |
| The error of RFC 8555, Section 8.2 | From the job in memory, on polls only. | Storing it costs a write for each attempt. instant-acme treats an error in the response to the challenge request as final (its pull request 101; read, not run). |

## Broken sites must not use up the slots

A broken site now holds a slot for 17 s, where it held it for 10 s or not at all. Shares by account and network do not help against the many accounts of a storm.
So checks older than 2 s may hold only three quarters of the slots. Another one is canceled and waits for a poll. Failing it early would be a wrong answer in just
the case that retries are for, since an outage makes every check slow. A resumed check needs a slow slot from its start, or else the polls of the backlog would fill the last quarter.

## What the tests found

The tests run the validator in a simulated network with virtual time, and move each kind of fault across each step.

| Mistake | Effect | Fix |
|---|---|---|
| Errors were classified where they were returned. | Found by reading: the TLS client returns the first handshake's alert if the second times out. | The connection records them. |
| The second half was measured back from each attempt, and its finding was kept. | A pause at 3 s excused a broken site at 17 s. | One fixed horizon. |
| No attempt started with less than 1 s left. | An outage of 15 s failed a name with two aliases. | The last attempt uses whatever is left. |
| The check's timer fired before that of the lookup. | A resolver without TCP was blamed on the domain. | An unfinished lookup reports that it waits for TCP. |
| A poll at another frontend waited for its own copy of the check. | Found by reading: the client would see `invalid` after up to 21.5 s. | A held poll reads the shard every 0.5 s. |
| Queries were retransmitted after 3.5 and 7.5 s, and SYNs after 3 and 7 s. | By calculation, a retry from 10 s would miss an outage's end after 13.5 s. | At most 2 s between queries, and a new connection every 2.5 s. |

# Retries replace the attribution of timeouts

**Problem.** Six known issues had one cause: the validator decided, for each timeout, whether the CA or the site was at fault. It had
grown link samples, two recursion monitors for each resolver, a liveness probe every 100 ms and a history of IPv6 use. Each rule fixed one case and left or
caused another ([uplink](fixes/validation/uplink-outage-failed-challenges.md), [short outage](fixes/validation/short-uplink-outage-fails-a-challenge.md), [restart](fixes/validation/resolver-restart-blamed-a-slow-domain.md),
[IPv6](fixes/validation/ipv6-outage-at-the-start.md)).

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
| Perspectives | One attempt each after 10.5 s. If a quorum passes, the challenge stays open. | Not asking. The price of asking is that a site which blocks only the frontend gets its final answer [later](fixes/validation/blocked-frontend-got-no-result.md). |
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
| The status listed only the resolvers in use, as before. | Found by reading: on a private CA, a dead resolver left the status when the DNSSEC check excluded it. | It lists all. |
| A second copy of a check went on after the first had passed. | Its next attempt found the response removed, which counted against `failed_validations`. | A failure reads the stored state first. |
| An overloaded Unbound passed its probes before it had recovered. | See [its limits](unbound-limits.md). | A recovery time |

## Measurements

`mtca dev` with Unbound 1.17.1 and a router in a network namespace. Each row has 12 healthy orders of one or three names around the start of the fault, and 8 broken sites of four kinds.
Each request goes to a random one of two frontends, and clients poll every second. One run each.

| Fault | Healthy orders, 72de1a0 | Now | Slowest `invalid` of a broken site, now |
|---|---|---|---|
| None | 12 valid | 12 valid | 17.6 s |
| The router drops the packets for 12 s | 8 invalid | 12 valid | 17.0 s |
| It answers "unreachable" for 14 s | 8 invalid | 12 valid | 17.6 s |
| Unbound is killed for 5 s | 8 got 503 | 12 valid | 17.0 s |
| Its upstream is silent for 6 s; for 25 s | 12 valid; 12 valid | 12 valid; 12 valid | 32 s; 71 s |
| "Unreachable" for 7 s, and a frontend is killed | 12 valid | 12 valid | 22.4 s |
| Dropped packets for 9 s, and a frontend restarts | 3 invalid | 12 valid | 28.6 s |

Nine stock clients (certbot, lego, acmez, certmagic, x/crypto/acme, dehydrated, uacme, acme-tiny and acme-client) each obtained a certificate across 13 s of SERVFAIL for the address
and 13 s for CAA, so none gives up at the error of a `processing` challenge.

With systemd-resolved 252 as the resolver, a site whose AAAA lookup fails stayed `pending` with 503, and is now `valid` at once. That resolver gives
SERVFAIL for the addresses of a name with one label, which the probe took for an outage. The probe's name now has two, and a failed lookup of one family no longer stops the other.

An outage that began with Unbound's query for a zone's DNSKEY failed no check. Dropped packets for 0.2 to 14 s delayed it by about that long. Immediate errors for
0.2 to 14 s delayed it by 61 to 67 s, for the cached failed key. The probes are at least 0.25 s apart, so they can miss a shorter burst of errors on a busy node.

The successful path lost a timer for each connection and gained one for each wait on a lookup. `BenchmarkChecks`, three alternating runs, in µs of CPU:

| Check | 72de1a0 | Now | Allocations |
|---|---|---|---|
| CAA | 74, 67, 76 | 69, 62, 63 | 20, now 26 |
| http-01 | 145, 139, 151 | 145, 135, 132 | 70, now 63 |

## What remains

- A frontend's death starts a new period. Storing its start would shorten a broken site's wait, but would count the time in which nobody tried.
- A poll at another frontend starts a second copy of the check, which runs to its own end. A client that changes frontends at every poll makes a broken site cost up to four slots.

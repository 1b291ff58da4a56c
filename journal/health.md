# One definition of "can issue"

Independent tests of the operator's tools (model-labelled) found these bugs. The tests are in `e2e/health_test.go` and
`deploy/prometheus/alerts_test.yml`.

With 3 of 5 mirrors stopped on an idle log, `mtca status` exited with 0 and the page said *Healthy*. The command, the
page's script and the alert rules each had a definition of their own, and none knew of resolvers or perspectives.

| Option | Outcome |
|---|---|
| Issue a canary certificate every few seconds. | Not built: an idle log must stop growing, and a failed canary names no cause. |
| Make a node not ready whenever a dependency fails. | Not built: a resolver outage would take all frontends out of the load balancer, and stop revocations too. |
| Each node reports `outage` and `warnings`; one function ranks all statuses. | Chosen. A frontend with an outage is not ready only while another can issue. |

- The resolver probe asks for `localhost`, not for the root zone, which an isolated resolver answers only after its own
  timeouts. It therefore misses a resolver that responds but has lost its upstream. A public CA's DNSSEC check excludes such a resolver once the root zone's
  SOA record has left its cache; a private CA's does not. No fix was tried (`TestKnownIssueStatusMissesAResolverWithoutUpstream`).
- The metric is computed at each scrape, and only by the sequencer's replicas. On every node it would take a million calls
  per scrape interval at 1,000 nodes.
- Warnings leave the exit code at 0. Otherwise `mtca status --wait`, which paces a rolling restart, would wait forever
  for a mirror of another operator, or for the restarts that it paces.
- `GroupWithoutLeader` and `IssuanceStalled` read series that a failed scrape removes, so they missed a group that was wholly down.
  The first now covers every group of the last day, and the second reads only the shard's series.
- The cost is one DNS query per second and resolver, and one request per mirror every 3 s.

# A failed reload

| Option | Outcome |
|---|---|
| Stop issuing after any failed reload. | Not built: one bad TLS certificate, copied to all frontends, would stop the CA. |
| Stop when a peer has another policy digest. | Not built: digests have no order, and the first reload of a rollout would stop all other frontends. |
| Stop if the reload failed and the policy files differ from those loaded, or are unreadable. | Chosen. A difference between peers is a fault in the status and an alert. |

A broken block list that is reloaded on all frontends does stop issuance, until it is corrected.

# Where an issuance is counted

Frontends counted downloads: 2 certificates and 4 more downloads gave 6 issuances.

| Option | Outcome |
|---|---|
| The frontend whose finalization won counts. | Not built: it would have to poll for every order that outlasts its request, exactly when the shards are behind. |
| The shard marks its first reply about a valid order. | Not built: it misses the slowest orders, whose subscribers have given up. |
| The shard's leader counts when it commits the outcome. | Chosen: it already reads each order's ID there. A leader that crashes just after the commit loses that round's counts. |

The histogram kept its name, so that existing queries work. The time in an order's ID is now the arrival of the request,
so the latency includes the wait for admission. It no longer includes the download.

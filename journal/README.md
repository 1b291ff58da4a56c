# Journal

Each entry records one decision as it was made: the problem, the options with their numbers, and the wrong guesses. Later changes do not rewrite it, so
the commands and tests that it names may be gone. The [manual](../README.md#manual) describes today's product.

An entry marked † is about the work that ended at 6414bd3. Its first line says how much of that code the product has.

## The log

- [Rounds and backpressure](sequencer-rounds.md)
- [Pipelined, cumulative rounds](pipelined-rounds.md)
- [Rounds across a distance, and after a failover](sequencer-failover.md)
- [The layout of the sequencer](sequencer-layout.md)
- [The size of batch records](batch-record-size.md)
- [Time in the state machines](deadlines.md)
- [Copying the log to readers and replicas](log-copy.md)
- [Changing the log's URL](log-url.md)
- [Layout of the tile store](tile-store-layout.md)
- [The layout of the shard, the tile store, the reader and the mirror](storage-layout.md)
- [Compression of entry bundles](tile-store-compression.md)
- [Archiving and pruning](tile-store-archive.md)
- [Deletion waits for running time](running-time.md)
- [The reader's HTTP path](reader-http.md)
- [What a reader serves when it cannot follow](reader-without-the-sequencer.md)
- [Landmark-relative downloads beside a storm](landmark-downloads.md)
- [Several CA keys in one cluster](several-ca-keys.md)
- [A new CA key](ca-key-change.md) †
- [Keys in a PKCS #11 token](pkcs11.md)
- [Compressed runs in the sequencer's Raft log](compressed-runs.md)
- [Where an order waits for the log](order-latency.md)
- [Certification in a storm, and the log's cost at ordinary rates](certification-in-a-storm.md)

## Mirrors

- [A mirror's durable state and recovery](mirror-recovery.md)
- [Uploads at 500,000 entries/s](mirror-uploads.md)
- [How many peers a restarted mirror needs](mirror-peer-quorum.md)
- [One mirror for every listed CA](mirror-of-many-cas.md)
- [One path into a mirror's store](mirror-write-path.md)
- [Mirrors outside the quorum](further-mirrors.md)
- [The pending size of another operator's mirror](foreign-mirror-pending-size.md)
- [Uploads to Tessera, and reads from Sunlight](foreign-mirror-uploads.md)
- [Chrome's list of cosigners](cosigner-list.md) †

## Replication and recovery

- [Archive, then apply](wal-archive-protocol.md)
- [The WAL archive's objects, and how they are pruned](wal-archive-layout.md)
- [The stores of the WAL archive](wal-archive-stores.md)
- [The cost of the WAL archive](wal-archive-cost.md)
- [The state machines' side of the WAL archive](recovery-without-merging.md)
- [When a leader may suspend the archive](archive-suspension.md)
- [A known head of the archive that the replicas are missing](missing-head.md)
- [A leader that cannot read the archive's head](own-head.md)
- [Which history outranks which](unchecked-histories.md)
- [A second holder of a shard's restrictions](restrictions-at-the-sequencer.md)
- [The time of a restore](restore-time.md)
- [Recovering from a rollback of the whole sequencer group](rollback-recovery.md)
- [Loss of a majority's disks](majority-loss.md)
- [Continuous backup](backup.md) †
- [CPU per replicated command](raft-write-path.md)
- [Disks from before a restore or an override](raft-histories.md)
- [Recovering a replica from disk faults](raft-disk-faults.md)
- [The layout of raftgroup](raftgroup-layout.md)
- [Changing the voters under the restart rule](membership.md)
- [A floor from 4 of 5 replicas](floor-from-four-of-five.md)
- [Spreading leaders, and slow peers](leader-placement.md)
- [An impaired leader kept leading](leader-handover.md)
- [A leader that is paused at every point](paused-leader.md)
- [Taking authority from a replaced machine](machine-identity.md)
- [One protocol and format version in a cluster](one-version-per-cluster.md)
- [The upgrade from the first version](upgrade.md) †
- [The archive's log had no bound on its objects](archive-object-count.md)
- [The fixed cost of a Raft entry](raft-entry-cost.md)
- [Load moved leaders](transfers-under-load.md)
- [Leaders without CPU time](starved-leaders.md)
- [Snapshots that skip unchanged files](incremental-snapshots.md)

## Shards

- [A shard's store for an aged population](shard-store.md)
- [A shard's cost grew with the length of a run](long-running-shards.md)
- [What a shard's compactions rewrite](base-level.md)
- [What a shard's memory and background work follow](shard-memory.md)
- [Shards of different ages on real processes](shard-age.md)
- [The state of a shard](shard-state.md)
- [A shard without compaction](shard-storage.md) †
- [Retiring a shard or a frontend](shard-retirement.md) †
- [A finalization does not need the shard of its key](account-key-witnesses.md)
- [An unreachable shard stopped orders that did not need it](unreachable-shard.md)
- [Renewals while the certificate's shard is down](renewal-without-its-shard.md)
- [Failures that stay local](partial-failures.md) †
- [Rate limits are counted in the shards](rate-limits-in-shards.md)
- [Calls between nodes, and rate limits](rpc-and-quotas.md)
- [Frames on TLS, and one batch period](batch-period.md)
- [Calls that waited for a second batch period](late-requests.md)
- [Where the operator's rules are stored](rules-on-every-account-shard.md)
- [Point reads of a shard without Pebble's cache](shard-point-reads.md)

## Frontends

- [The frontend in a renewal storm](frontend-roofline.md)
- [The cost of a frontend](frontend-speed.md)
- [Counting a frontend's work](frontend-counts.md) †
- [An event loop for the frontend](frontend-loop.md) †
- [Signature verification](signature-verification.md)
- [Signatures without IFMA](signatures-without-ifma.md)
- [Encoding and verifying certificates that share cosignatures](certificate-encoding.md)
- [A renewal without a bundle or a batch record](renewal-summaries.md)
- [The reader's cost of a renewal](renewal-cost.md) †
- [Downloads and revocation of old certificates](cold-endpoints.md)
- [Threads and sleeping](parallelism.md)
- [Timers that follow the load](timers.md) †
- [Wake-ups](wake-ups.md) †
- [What end-to-end ACME tests changed](acme-conformance.md)
- [A frontend acknowledged most requests in a packet of their own](frontend-packets.md)
- [DNS queries on one TCP connection](dns-stream.md)
- [What the frontend's sockets, TLS and runtime can still give](frontend-lower-layers.md)
- [What each change of the frontend gains by itself](frontend-switches.md)
- [The calls of an order](order-calls.md)
- [Fewer sequential waits in an order](order-waits.md)

## Overload

- [Admission control](admission-control.md)
- [A window of new orders for each shard](shard-window.md)
- [Each bottleneck at two and five times its capacity](bottlenecks-under-overload.md)
- [Back pressure from a slow log](log-backpressure.md)
- [What the work on the storm gained on one machine, and what stands in the way](cost-after-the-storm-work.md)
- [Overload that outlasts its cause](sustained-overload.md)
- [Overload by clients with a connection for each order](overload-with-new-connections.md)
- [A frontend that loses most of its CPU time](severe-cpu-shortage.md)
- [The fault scenarios after the speed work](scenarios-after-the-speed-work.md)
- [The batch period during a backlog](batch-period-in-a-backlog.md)
- [Orders during an outage of the log](work-during-an-outage.md)
- [Blocked keys during an outage of the sequencer](blocked-keys-during-an-outage.md)
- [Draining a backlog, and the price of refusing](backlog.md)
- [Shares of connections, memory and CPU time on public listeners](connection-shares.md)
- [Limits on public input](public-limits.md)

## Validation

- [Validation and policy decisions](validation-policy.md)
- [Retries replace the attribution of timeouts](validation-retries.md)
- [CPU cost of validation and CAA](validation-cost.md)
- [Unbound's limits in a storm](unbound-limits.md)
- [dns-persist-01](dns-persist.md)
- [Paused names](paused-names.md)

## Revocation and operation

- [Finding the certificates of a compromised key, and partitioning CRLs](revocation.md)
- [Getting revocations to relying parties](revocation-list.md)
- [Answers from stale revocation state](stale-revocation-state.md)
- [Many single revocations](crl-memory.md)
- [Incident tools](incident-tools.md) †
- [The audit trail](audit-trail.md) †
- [Wrong clocks](clocks.md)
- [One definition of "can issue"](health.md)
- [Where the status page's history lives](status-page.md)
- [Node files and administration](node-files-and-administration.md)
- [Reported faults that stay by design](decided-by-design.md)
- [The audit trail on the write buffer and the WAL archive](audit-trail-port.md)
- [The audit trail with several CAs, incidents and repeatable requests](audit-trail-review.md)
- [Incidents: sets of serial numbers](incidents.md)
- [One definition of a replaced certificate](replaced-certificates.md)
- [A revocation's audit record follows from its commit](revocation-outbox.md)
- [Nodes with an outdated cluster file](outdated-cluster-files.md)
- [The layout of the node](node-layout.md)
- [The layout of the frontend](frontend-layout.md)

## Clients

- [Refreshing a stale snapshot](snapshot-refresh.md)
- [A snapshot that omits a CA](omitted-cas.md)
- [Auditing every copy of the log](monitor-audit.md)
- [The renewal daemon and the proxy](subscriber-daemon.md)
- [Certificates on real sites](real-sites.md)
- [The selector examined every site's certificates](selector-index.md)

## Measurements

- [Roofline per role](roofline.md)
- [The baseline](baseline.md)
- [The load generator](load-generator.md)
- [Two changes of the generator, compared with real clients](generator-and-real-clients.md)
- [An aged population for the benchmark](aged-population.md)
- [The capacity of one machine](one-machine-capacity.md)
- [Figures of the first version](first-version-figures.md) †
- [Figures at 8c903ed](interim-figures.md) †
- [Figures from 58bd425 to 782cc01](earlier-figures.md)
- [Measuring the third release](third-release-figures.md)
- [What the correctness fixes cost](cost-of-the-fixes.md)
- [What the redesigns gain together](renewal-cost-after-the-redesigns.md)
- [What the lower latency costs](cost-of-low-latency.md)
- [Runs under load before and after the fixes of admission](runs-under-load.md)
- [The storm on separate machines](storm.md)
- [The storm mix on separate machines](storm-mix.md) †
- [Rehearsing the renewal storm](storm-rehearsal.md)
- [The renewal storm on separate machines](renewal-storm.md)
- [A shard that fell behind once never caught up](shard-overload.md)
- [Where the storm's time goes](storm-table-1.md)
- [Making the storm valid and cheap](storm-procedure.md)
- [A fifth of the storm, on a fifth of 300 cores](storm-table-2.md)
- [The full storm after the speed work](storm-table-3.md)
- [The full storm with room for slow hosts](storm-table-4.md)
- [The full storm on the final code](storm-table-5.md)
- [The renewal storm on 8 cores](eight-cores.md)

## Tests and reviews

- [Deterministic simulation](simulation.md)
- [Injecting faults into real processes](fault-injection.md)
- [The history checker](history-checker.md)
- [The final check of the promises](final-check.md)
- [The promises of the third release](promise-check.md)
- [The promises of the fourth release](promises-of-the-fourth-release.md)
- [An independent check of the fixes to wrong answers](fault-fix-check.md) †
- [Review against Raft, Pebble and gRPC](library-review.md)
- [Reading the code against its specifications and its manual](specification-review.md)
- [Review of the fast paths](fast-path-review.md) †
- [Review of the operations features](operations-review.md) †
- [Review of the write buffer, pipelined rounds and renewal summaries](redesign-review.md)
- [Review of the signature assembly](signature-review.md)
- [Review of the fault tests that the redesigns replaced](replaced-tests-review.md)
- [Tests that had been weakened](weakened-tests.md)
- [The leads on mirrors and operation](leads-of-the-third-release.md)

## Single bugs

Each file is named after its symptom.

| Directory | Bugs in |
|---|---|
| [fixes/acme](fixes/acme) | Accounts, orders, renewals and rate limits |
| [fixes/clients](fixes/clients) | The verifier, snapshots, the monitor, `mtca request` and the server recipes |
| [fixes/mirrors](fixes/mirrors) | Mirrors, and the uploads to them |
| [fixes/operation](fixes/operation) | Provisioning, reloads, clocks, the status and the runbook |
| [fixes/overload](fixes/overload) | Admission and greedy clients |
| [fixes/recovery](fixes/recovery) | Restores, rollbacks and upgrades, mostly from before the WAL archive |
| [fixes/replication](fixes/replication) | Raft groups, leaders and readers |
| [fixes/revocation](fixes/revocation) | CRLs, the revocation list and blocked keys |
| [fixes/storage](fixes/storage) | Disks, buckets, pruning and `check-storage` |
| [fixes/tests](fixes/tests) | Tests and simulators |
| [fixes/validation](fixes/validation) | Challenges, CAA and resolvers |

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
# Journal
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
Each entry records one decision as it was made: the problem, the options with their numbers, and the wrong guesses. Later changes do not rewrite it, so
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
the commands and tests that it names may be gone. The [manual](../README.md#manual) describes today's product.
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
An entry marked † is about the work that ended at 6414bd3. Its first line says how much of that code the product has.
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
## The log
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Rounds and backpressure](sequencer-rounds.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Pipelined, cumulative rounds](pipelined-rounds.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Rounds across a distance, and after a failover](sequencer-failover.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The layout of the sequencer](sequencer-layout.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The size of batch records](batch-record-size.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Time in the state machines](deadlines.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Copying the log to readers and replicas](log-copy.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Changing the log's URL](log-url.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Layout of the tile store](tile-store-layout.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The layout of the shard, the tile store, the reader and the mirror](storage-layout.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Compression of entry bundles](tile-store-compression.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Archiving and pruning](tile-store-archive.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Deletion waits for running time](running-time.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The reader's HTTP path](reader-http.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [What a reader serves when it cannot follow](reader-without-the-sequencer.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Landmark-relative downloads beside a storm](landmark-downloads.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Several CA keys in one cluster](several-ca-keys.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [A new CA key](ca-key-change.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Keys in a PKCS #11 token](pkcs11.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Compressed runs in the sequencer's Raft log](compressed-runs.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Where an order waits for the log](order-latency.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
## Mirrors
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [A mirror's durable state and recovery](mirror-recovery.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Uploads at 500,000 entries/s](mirror-uploads.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [How many peers a restarted mirror needs](mirror-peer-quorum.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [One mirror for every listed CA](mirror-of-many-cas.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Mirrors outside the quorum](further-mirrors.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The pending size of another operator's mirror](foreign-mirror-pending-size.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Uploads to Tessera, and reads from Sunlight](foreign-mirror-uploads.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Chrome's list of cosigners](cosigner-list.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
## Replication and recovery
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Archive, then apply](wal-archive-protocol.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The WAL archive's objects, and how they are pruned](wal-archive-layout.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The stores of the WAL archive](wal-archive-stores.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The cost of the WAL archive](wal-archive-cost.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The state machines' side of the WAL archive](recovery-without-merging.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The time of a restore](restore-time.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Recovering from a rollback of the whole sequencer group](rollback-recovery.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Loss of a majority's disks](majority-loss.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Continuous backup](backup.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [CPU per replicated command](raft-write-path.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Disks from before a restore or an override](raft-histories.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Recovering a replica from disk faults](raft-disk-faults.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The layout of raftgroup](raftgroup-layout.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Changing the voters under the restart rule](membership.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [A floor from 4 of 5 replicas](floor-from-four-of-five.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Spreading leaders, and slow peers](leader-placement.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [An impaired leader kept leading](leader-handover.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [A leader that is paused at every point](paused-leader.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Taking authority from a replaced machine](machine-identity.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [One protocol and format version in a cluster](one-version-per-cluster.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The upgrade from the first version](upgrade.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The archive's log had no bound on its objects](archive-object-count.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The fixed cost of a Raft entry](raft-entry-cost.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
## Shards
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [A shard's store for an aged population](shard-store.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [A shard's cost grew with the length of a run](long-running-shards.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The state of a shard](shard-state.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [A shard without compaction](shard-storage.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Retiring a shard or a frontend](shard-retirement.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [A finalization does not need the shard of its key](account-key-witnesses.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [An unreachable shard stopped orders that did not need it](unreachable-shard.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Renewals while the certificate's shard is down](renewal-without-its-shard.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Failures that stay local](partial-failures.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Rate limits are counted in the shards](rate-limits-in-shards.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Calls between nodes, and rate limits](rpc-and-quotas.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Frames on TLS, and one batch period](batch-period.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Where the operator's rules are stored](rules-on-every-account-shard.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Point reads of a shard without Pebble's cache](shard-point-reads.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
## Frontends
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The frontend in a renewal storm](frontend-roofline.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The cost of a frontend](frontend-speed.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Counting a frontend's work](frontend-counts.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [An event loop for the frontend](frontend-loop.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Signature verification](signature-verification.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Signatures without IFMA](signatures-without-ifma.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Encoding and verifying certificates that share cosignatures](certificate-encoding.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [A renewal without a bundle or a batch record](renewal-summaries.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The reader's cost of a renewal](renewal-cost.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Downloads and revocation of old certificates](cold-endpoints.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Threads and sleeping](parallelism.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Timers that follow the load](timers.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Wake-ups](wake-ups.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [What end-to-end ACME tests changed](acme-conformance.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [A frontend acknowledged most requests in a packet of their own](frontend-packets.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [What each change of the frontend gains by itself](frontend-switches.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The calls of an order](order-calls.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
## Overload
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Admission control](admission-control.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Overload that outlasts its cause](sustained-overload.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Overload by clients with a connection for each order](overload-with-new-connections.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The batch period during a backlog](batch-period-in-a-backlog.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Orders during an outage of the log](work-during-an-outage.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Blocked keys during an outage of the sequencer](blocked-keys-during-an-outage.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Draining a backlog, and the price of refusing](backlog.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Shares of connections, memory and CPU time on public listeners](connection-shares.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Limits on public input](public-limits.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
## Validation
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Validation and policy decisions](validation-policy.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Retries replace the attribution of timeouts](validation-retries.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [CPU cost of validation and CAA](validation-cost.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Unbound's limits in a storm](unbound-limits.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [dns-persist-01](dns-persist.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Paused names](paused-names.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
## Revocation and operation
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Finding the certificates of a compromised key, and partitioning CRLs](revocation.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Getting revocations to relying parties](revocation-list.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Answers from stale revocation state](stale-revocation-state.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Many single revocations](crl-memory.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Incident tools](incident-tools.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The audit trail](audit-trail.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Wrong clocks](clocks.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [One definition of "can issue"](health.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Where the status page's history lives](status-page.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Node files and administration](node-files-and-administration.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Reported faults that stay by design](decided-by-design.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The audit trail on the write buffer and the WAL archive](audit-trail-port.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The audit trail with several CAs, incidents and repeatable requests](audit-trail-review.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Incidents: sets of serial numbers](incidents.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The layout of the node](node-layout.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The layout of the frontend](frontend-layout.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
## Clients
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Refreshing a stale snapshot](snapshot-refresh.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Auditing every copy of the log](monitor-audit.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The renewal daemon and the proxy](subscriber-daemon.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Certificates on real sites](real-sites.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The selector examined every site's certificates](selector-index.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
## Measurements
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Roofline per role](roofline.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The baseline](baseline.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The load generator](load-generator.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Two changes of the generator, compared with real clients](generator-and-real-clients.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [An aged population for the benchmark](aged-population.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The capacity of one machine](one-machine-capacity.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Figures of the first version](first-version-figures.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Figures at 8c903ed](interim-figures.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Figures from 58bd425 to 782cc01](earlier-figures.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [What the correctness fixes cost](cost-of-the-fixes.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [What the redesigns gain together](renewal-cost-after-the-redesigns.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [What the lower latency costs](cost-of-low-latency.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Runs under load before and after the fixes of admission](runs-under-load.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The storm on separate machines](storm.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The storm mix on separate machines](storm-mix.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Rehearsing the renewal storm](storm-rehearsal.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The renewal storm on separate machines](renewal-storm.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [A shard that fell behind once never caught up](shard-overload.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The renewal storm on 8 cores](eight-cores.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
## Tests and reviews
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Deterministic simulation](simulation.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Injecting faults into real processes](fault-injection.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The history checker](history-checker.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [The final check of the promises](final-check.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [An independent check of the fixes to wrong answers](fault-fix-check.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Review against Raft, Pebble and gRPC](library-review.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Reading the code against its specifications and its manual](specification-review.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Review of the fast paths](fast-path-review.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Review of the operations features](operations-review.md) †
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Review of the write buffer, pipelined rounds and renewal summaries](redesign-review.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Review of the signature assembly](signature-review.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Review of the fault tests that the redesigns replaced](replaced-tests-review.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
- [Tests that had been weakened](weakened-tests.md)
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
## Single bugs
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
Each file is named after its symptom.
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)

- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
| Directory | Bugs in |
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
|---|---|
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
| [fixes/acme](fixes/acme) | Accounts, orders, renewals and rate limits |
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
| [fixes/clients](fixes/clients) | The verifier, snapshots, the monitor, `mtca request` and the server recipes |
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
| [fixes/mirrors](fixes/mirrors) | Mirrors, and the uploads to them |
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
| [fixes/operation](fixes/operation) | Provisioning, reloads, clocks, the status and the runbook |
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
| [fixes/overload](fixes/overload) | Admission and greedy clients |
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
| [fixes/recovery](fixes/recovery) | Restores, rollbacks and upgrades, mostly from before the WAL archive |
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
| [fixes/replication](fixes/replication) | Raft groups, leaders and readers |
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
| [fixes/revocation](fixes/revocation) | CRLs, the revocation list and blocked keys |
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
| [fixes/storage](fixes/storage) | Disks, buckets, pruning and `check-storage` |
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
| [fixes/tests](fixes/tests) | Tests and simulators |
- [The simulation expected a shard to serve behind a halted sequencer](fixes/tests/shard-behind-a-halted-sequencer.md)
| [fixes/validation](fixes/validation) | Challenges, CAA and resolvers |

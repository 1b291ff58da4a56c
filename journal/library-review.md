# Review against Raft, Pebble and gRPC

A model-labelled review of `internal/{raftgroup,rpc,node}` and of the uses of Pebble in `internal/{shard,sequencer}`, independent of
their authors. `internal/logstore` opens no Pebble database. Each finding has a test that failed before the fix, or with the fix
removed, unless its row says otherwise.

## go.etcd.io/raft/v3 v3.7.0

Read: `raft.go` (`Step`, `stepLeader`, `stepFollower`, `hup`, `maybeSendAppend`, `appendEntry`), `rawnode.go`, `read_only.go`,
`log.go` (`slice`), `tracker/progress.go`.

| Assumption | Result |
|---|---|
| With asynchronous writes there is no `Advance`, and responses wait for their write | Holds. Requests without data queue behind earlier writes. |
| `MustSync` can be ignored | Holds: every entry, term, vote and snapshot is synchronized, and the commit index is not stored. |
| `Propose` copies its data; a dropped proposal has no effect | Holds. Only a transfer drops one, for at most `ElectionTick` ticks. |
| `ReadIndex` answers in order, and `ForgetLeader` is safe with it | Holds for `ReadOnlySafe`. |
| A follower that never ticks stays in its lease, so one cut-off peer gets no pre-vote | Holds; `TestFollowerWithALossyLinkDisturbsNothing` passed without a change. |
| `ReportSnapshot` with a failure repeats the offer; `ReportUnreachable` is optional | Holds. A lost append is found by the empty one after a heartbeat. |
| `MaxInflightBytes` bounds what a follower is sent | **Wrong in `StateProbe`**: each heartbeat response causes another append of up to 1 MiB. An idle leader sent 602 MB in 5 simulated minutes to a follower with a stalled disk, for a log of 0.2 MB, and read it on its loop. A probe now carries no entries. |
| The same bounds a follower's write queue | **Wrong**: empty appends are not counted, and each queues a response. Appends are dropped beyond 2,048 requests. |
| A candidate can serve soon after it wins | **Wrong**: Raft compares logs, not applied indexes, and `hup` scans the backlog. A follower now campaigns only without a backlog, and a transfer picks the one that has applied most. |

## Pebble v2.1.7

Read: `iterator.go`, `db.go` (`applyInternal`, `Close`), `batch.go` (`SetRepr`), `options.go`, `sstable/reader.go`, and the list of
`Fatalf` and `TableCreated` calls.

| Assumption | Result |
|---|---|
| Values and keys are valid until the next call or `Close` | Holds at each use: records with `zerocopy` fields are copied first, or used within the visit. |
| `Close` returns an iterator's error | **Only that of the last positioning.** `SeekLT(...) \|\| First()` hid a failed read and visited from the first range, so expiry could delete retained ranges on one replica. |
| Without a write-ahead log, commits use `NoSync`, and `OnlyReadGuaranteedDurable` shows the last flush | Holds. Nothing is ingested, and snapshots are written as batches. |
| A batch above the memtable's threshold is accepted | Holds; it becomes a flushable batch. |
| Write errors reach the fence before `Fatalf` | Holds. The other `Fatalf` calls are assertions, which halt the replica. |
| A write stall cannot block the loop | Only for level 0. Full memtables and reads on a stalled disk do block it; callers are now sent elsewhere after 1 s. |
| Reading every key verifies a database | **Wrong**: it skips filter blocks. The offline check and the new scrub use `ValidateBlockChecksums`. |

## gRPC v1.86.0

Read: `internal/transport/http2_client.go` (`Close`), `flowcontrol.go`, `clientconn.go` (`Close`), `stream.go` (`SendMsg`),
`credentials/tls.go`.

| Assumption | Result |
|---|---|
| A frame fits the message limit; one goroutine sends; sent buffers are not reused | Holds. |
| Keepalive enforcement and reconnect backoff do not apply | Holds: clients send no pings, and each attempt has a new `ClientConn`. |
| `Close` returns at once | **Wrong**: with a full send buffer it waits 5 s to write a GOAWAY, and pending calls failed only afterwards. The socket is now reset first. |
| A peer that receives a large frame is not silent | **Wrong for requests**: a window update comes every 4 MiB, and the probe is queued behind the frame. A request of 2 MiB at 1 MiB/s failed after 1.2 s, and so would each retry. The server now acknowledges arriving bytes. |
| A reload of the roots takes effect | **Only in handshakes.** A client with a leaked key kept its stream after its root was retired. A reload now closes such streams; its test was written with the fix. An expired certificate still keeps its stream until a reload. |

## Found on the way

- Seed 402273, one of 3,000 new ones, lost an acknowledged entry. A flipped bit had destroyed the header of a replica's only log
  segment, number 14. The replica started a new log at segment 1 and left that file, so its next start took the new log for
  leftovers before a gap and deleted it. Replay now deletes a last file without a header.
- A follower that failed after each rejoin deposed the leader each time, and applying a command reset its delay: 800 terms in 2
  simulated minutes. Now at most 26.
- `mtca init --update` discarded edits of node files, `data_dir` included. It now merges.

Left as it is: a shard that is restored from a backup without `override-floor` fails as many orders as it forgot. It issues nothing
wrong, because leaf hashes are compared.

## Earlier changes of tests

Each was judged by compiling deliberate bugs into the product.

| Change | Detected | Not detected | Action |
|---|---|---|---|
| A directed test for the admission limit | No limit; no limit on entries | A doubled limit; a limit that ignores proposed runs, which the sequencer's own tests missed too | `TestBacklogIsBoundedExactlyUnderConcurrentRuns` |
| The pruning test without its random scrub | A damaged segment stops pruning | A failed scrub stops pruning, which the old test met only in its failing runs | `TestFailedScrubDoesNotDelayPruning` |
| Scripts without faults need not follow the seed | An ignored seed | A scenario that loses its faults, which the old test detected | The two exempt scenarios are named |
| `TestErrors` expects `ErrUnavailable` from a silent resolver | Either error in place of the other, together with `TestSilentResolverDiffersFromSilentDomain` | | None |

# Review against the DNS, HTTP, TLS, IDNA and public suffix libraries

A second model-labelled review, of `internal/{validation,profile}`, independent of their authors. Each fault has a test that failed
before the fix. The tests in `dnssec_test.go` run Unbound 1.17.1 on loopback.

Read: `dnsmessage` (the parser), `ipv4.ReadBatch` and `idna` of x/net v0.65.0; `http.ReadResponse` with `transfer.go`, the client
handshake of `crypto/tls` and the subjectAltName parser of Go 1.27.3; `Find`, `Match` and `Decompose` of publicsuffix-go; Sections
8.2 to 8.4 of RFC 8555 in the working group's source; Sections 3.2.2.4.19, 3.2.2.4.20 and 4.2.2 of the Baseline Requirements.
Only quoted excerpts were at hand for RFC 2308 (2.2), 6891 (6.1.3), 7766 (6.2.4) and 8659 (4.2), and only early drafts for RFC 8657
and 8737. RFC 1035, 4035, 6672, 8738 and 9110 were not read.

| Assumption | Result |
|---|---|
| The resolver finishes a chain of aliases | **Wrong**: Unbound returns a CNAME from `local-data` alone, with NOERROR. That counted as "no CAA records" and permitted a forbidden issuance; a delegated `dns-01` failed. The CA now asks for the target. Failing instead would break resolvers that omit the SOA record from a denial. |
| `Header.RCode` is the response code | **Only its lower 4 bits.** BADVERS was an empty answer, so CAA permitted issuance. The library's `ExtendedRCode` would not do: it ignores the upper bits for other EDNS versions. |
| A message that parses up to its last answer is complete | **Wrong**: a referral that was cut after its question was an empty answer. All sections are now read. |
| `ReadBatch` fails for a datagram above its buffer | **Wrong**: it cuts it, and the challenge became `invalid`. The query now moves to TCP. |
| Any datagram shows that the resolver works | **Wrong**: Unbound refuses a client with a bare header, and the timeout was then the domain's fault. Only a matching response counts. |
| One TCP attempt suffices | **Wrong**: a closed connection was not retried, and a stalled one was the domain's fault. |
| `strings.ToLower` compares CAA tags | **Wrong**: it maps U+0130 to `i`, so an unknown critical tag passed for `iodef`, and another for `issue`. |
| A response body is not compressed | **Not promised** without `Accept-Encoding`, and `ReadResponse` decodes nothing. The request now says `identity`. |
| TXT and CAA data arrive unescaped; TXT strings are joined; DNAME and 201 TXT records over TCP work | Holds, with Unbound. |
| `ReadResponse` handles chunks, a short body and conflicting lengths; the caller must skip 1xx and bound the header | Holds, and the caller does both. |
| The TLS client rejects duplicate extensions and omits an IP address from SNI | Holds. |
| The public suffix list has A-labels and one rule per name; `idna.Lookup` keeps the sharp s | Holds. |

## Timeouts

A job had 45 s, but a validation could follow a redirect at 30 s, spend 40 s on it and then wait 40 s for perspectives. The job's
timeout is the CA's own failure, so such a challenge stayed open. Fitting both halves into 45 s would fail a common site: one with
an unreachable IPv6 address and a redirect needs over 20 s. Instead `http-01` has 40 s in all, which count against the subscriber,
a perspective has 50 s, so that its refusal arrives, and the job has no timeout of its own.

`BenchmarkChecks`, three alternating runs on the busy shared machine, in us of CPU: `http-01` 249, 248 and 225 before, and 225, 241
and 251 after; CAA 82, 88 and 94 before, and 87, 93 and 91 after.

## Accounts with a blocked key

Every request of such an account is refused, at the cost of two map lookups. Allowing a key change would let the owner recover, but
would equally give the account to whoever else has the key.

## Left as it is

- `idna` looks for hyphens at bytes 3 and 4, not characters, so it refuses the valid label `xn----x-goa`. It accepts emoji.
- `dnsmessage` refuses a name with a dot inside a label or with over 10 compression pointers. The lookup fails, which forbids issuance.
- SERVFAIL and REFUSED are not repeated at a second resolver, and a stalled TCP connection is not replaced within its lookup.
- Owner names in an answer are not compared with the chain of aliases; the resolver is trusted.
- A failed validation is not retried, which Section 8.2 of RFC 8555 recommends.

## minio-go, otter, klauspost/compress, net/http and the log specifications

A model-labelled review of `internal/{tilestore,reader,logstore,monitor}` and `logclient`, independent of their authors. Read: minio-go
v7.4.1 (`getObject`, `executeMethod`, `listObjectsV2`, `removeObject`, `httpRespToErrorResponse`, `DefaultTransport`), `gzhttp/transport.go`,
fasthttp's `serveConn`, `Serve` and `acceptConn`, tlog-tiles, mtc-tlog, and Sections 6.4, 7.4 and 9.1 of the draft. Only the repair test was
seen to fail before its fix; the other rows were found by reading.

| Assumption | Result |
|---|---|
| `GetObject` with a range returns that range | **Wrong**: it also accepts status 200, and checks no `Content-Range`. The bytes failed their checksum, so every archived segment looked damaged, after its local file was gone. The range is checked, and an upload reads one back. |
| A short object gives a short `Content-Length` | **Wrong** for a chunked response, which looked like a temporary error. `Content-Range` decides. |
| minio keeps a connection for each of 32 concurrent reads | **Wrong**: it keeps 16. Now 64; no test. |
| Listing is paged, and ends without an error when its context ends | Holds; `RemoveBefore` returns the context's error. |
| A 404 means a missing object | Holds for S3. minio reports any 404 without XML in the same way, such as a proxy's; the cost is a needless repair. |
| A source has the partial tiles of every size | **Wrong** (tlog-tiles, "Partial Tiles"). Repair asked for those of a segment's end. It now uses the source's checkpoint. |
| The transport decodes gzip | **Wrong** for a caller's transport with `DisableCompression`, when a log uses gzip without negotiation. `logclient` decodes it, and lists `gzip, identity` as tlog-tiles asks. |
| `gzhttp.Transport` passes `CloseIdleConnections` on | **Wrong**. It is no longer used. |
| A request's timeout ends its TLS handshake | **Wrong**: net/http continues it for later requests. It has its own timeout; no test. |
| No resource redirects (tlog-tiles, "APIs") | **Wrong**: `ServeMux` redirects `/1/tile` and unclean paths. The reader no longer uses it. |
| A pruned resource is a permanent error | **Wrong** for landmark proofs, which gave 503 with `Retry-After`. Now 410. |
| fasthttp keeps accepting after `EMFILE`, and survives a handler's panic | **Wrong**, both; `publichttp.Server` handles them. |
| Clients balance requests over a log's prefix URLs (a SHOULD) | Not done: a `logclient.Client` has one URL. |

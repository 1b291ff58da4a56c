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
| The pruning test without its random scrub | A damaged segment stops pruning | A failed scrub stops pruning, which the old test met only in its failing runs | `TestFailedScrubDoesNotHoldUpPruning` |
| Scripts without faults need not follow the seed | An ignored seed | A scenario that loses its faults, which the old test detected | The two exempt scenarios are named |
| `TestErrors` expects `ErrUnavailable` from a silent resolver | Either error in place of the other, together with `TestSilentResolverDiffersFromSilentDomain` | | None |

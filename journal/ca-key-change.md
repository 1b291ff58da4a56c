> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). The product has [several CA keys](several-ca-keys.md) instead.

# A new CA key

## Problem

A new key needed a new cluster, and so lost every account. Chrome's policy trusts a key for at most 2,280 days and requires two
offline reserve keys. The draft (Section 5) says that another cosigner key "constitutes a distinct CA and MUST use a distinct CA ID",
so the issuer name, the authority key identifier, the log origins and the landmark IDs all change with it.

## Where the successor's log lives

| Option | Result |
|---|---|
| A second sequencer group and readers, to which the shards switch | Twice the machines for 6 weeks. Shards need a stream for each sequencer, and frontends a route for each serial number. Blocked keys must be copied. Not built. |
| The same sequencer, and the successor's certificate allows logs 6 to 10 | First choice, and designed in full: serial numbers stay unique, so nothing is converted, and one snapshot covers both CAs. The draft tolerates it. **Chrome's policy does not**: "Chrome will only trust issuance log numbers 1 through 5" for any key. |
| The same sequencer, with logs 6 to 10 inside the cluster and 1 to 5 in public | Chosen. Shards, stores, events and the rollback check are unchanged. The conversion is at the edges: certificates, ARI, revocation requests, origins, URLs, CRLs and the revocation list. |

The price is that an operator sees two numberings. The dangerous case is a serial number copied from a successor's certificate, which
would revoke the former CA's certificate at the same index. So commands demand `--ca` as soon as a successor is online.

## Entries in flight

Frontends build entries, and shards commit them before the sequencer sees them. At the move some name the wrong CA.

| Option | Result |
|---|---|
| A barrier: frontends stop, shards drain, the sequencer moves | Needs every shard and frontend to take part, and fails if the old key is lost, because nothing drains. |
| Two open logs | Every part of the leader assumes one current log. |
| The sequencer rewrites the issuer | The log would hold bytes that no frontend checked, and the leaf hash of I2 would no longer protect them. |
| A null entry, and the shard reopens the order | Chosen. One comparison in the sequencer, and the shard returns the order to the stage from which any frontend already resumes a slow CAA check. It needs no timing, and works for a frontend that is wrong in either direction. |

A reopened order costs one more CAA check and one more round. Without a move, the order path gains one byte per entry and one atomic load.

## Relying parties

One trust file for each CA would have needed a list of verifiers in every program. Instead `trust.json` names the successors, and a
verifier and a snapshot nest one part for each. At first a failed refresh of a successor was only a warning, and the monitor followed
only the first CA. After the move that would have hidden exactly the CA that issues, so both are now complete or fail.

## Checks

- The readiness check of mirrors first sent `add-checkpoint` without a signature. The history checker reported it as a checkpoint
  that the CA had not signed, and rightly knows no exception. It is now an empty `add-entries`.
- In the simulation, one seed in five moves at a random time with failing tokens, and with half of the first entries for the wrong CA.
  6,000 seeds had 1,200 moves, 7,413 reopened orders and no violation. It does not simulate `--abandon`.

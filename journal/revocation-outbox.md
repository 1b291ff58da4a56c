# The audit record of a revocation

**Found by** an independent test of incidents (model-labelled).

## Problem

Three places wrote `certificate-revoked`, each after a reply. A revocation that committed after the frontend's 503 never got a record. The search for a blocked key wrote one record with only serial numbers,
which included certificates that were revoked already. A request that the certificate's key had signed had no account or order, and revocations for a missed deadline had no record.

## Options

| Option | Result |
|---|---|
| The revoking command stores an outbox entry, which the leader's node forwards and deletes | Chosen. It exists exactly if the command has changed something. |
| A replicated position in the list of events | One entry whose shard is down would block all others, and the client's address would have to be in an event, which readers copy. It would also repeat the records of earlier releases. |
| The frontend keeps writing, and the sequencer fills gaps | Two mechanisms, and the sequencer cannot know which records exist. |
| `--account` and `--order` follow serial numbers | One search for each of an account's certificates |

The record's ID derives from the entry, so a repetition is the same record. Searches now drop duplicates by ID.

## Cost

The record appears after the response instead of before it, typically within 0.2 s. Each page of up to 256 records takes one more Raft command on the sequencer, and a record without an order takes one read on a shard.
Ranges and incidents keep their `admin-*` records, because one record for each of 10 million certificates would double the trail.

## One holder

A review (model-labelled) noted that only the sequencer's group stores the outbox. By reading, an entry is part of the revoking command, so the WAL archive has it whenever it has the revocation. It is lost only if
the group loses its disks and its archive before the entry is forwarded, which is the [documented limit](../docs/operation/recovery.md#the-limit-of-the-fault-model) for audit records. The revocation then returns from a
reader without its `certificate-revoked`, and the trail has only the request. Writing a record for each returned revocation was rejected: the sequencer cannot know which were recorded, and the event has
neither the signer nor the cause.

## Tests

`TestRecordOfARevocationFollowsFromItsCommit`, `TestEachCertificateOfACompromisedKeyHasItsRecords`.

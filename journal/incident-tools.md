> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). The product has [incidents](incidents.md) and [rules](rules-on-every-account-shard.md) in a later form.

# Incident tools

An operator could revoke one serial number per call, or a range. Each call waits for a Raft commit and a signed list. There was no way
to find an account's or a name's certificates, to stop an account, or to raise a limit without `mtca init --update` and so the root key.

## Spreading revocations over the CRLs

The partition was `floor(notAfter / 3600) mod 16`. A storm of 800 s therefore put all of its certificates into one or two CRLs, and so did the incident
that revokes them.

| Option | Result |
|---|---|
| The serial number mod 16 | Impossible: the URL is in the entry, which is hashed before it has an index. |
| The second of notAfter mod 16 | Needs a cutover time for the existing certificates, and a burst within a second is still uneven. |
| A hash of the key or the names | One compromised key, or one name, is exactly what an incident selects. |
| A random partition | Chosen. No selection correlates with it. The sequencer reads the partition from the entry's URL and stores it with the revocation. |

A stored revocation without a partition keeps the old formula, which its certificate names.

## Finding certificates

| Option | Cost per order | Finds certificates of the first version |
|---|---|---|
| An index by name | A random write for each name | No, without a migration |
| The audit trail | None more | No |
| A search of the log, for names | None | Yes, also after the loss of a shard, and for whole subtrees of names |
| The existing list of orders, for accounts | None | Yes: orders stay for 10 days and certificates for 7 |

The last two were chosen. The search has the cost of the search for a compromised key.

## Revoking

The first pass is a dry run, so that a bad last line changes nothing. The second reads the entries again instead of trusting the expiry and key hash
from the first: a bundle takes about 0.25 ms to decompress, so at worst 26 core seconds per pass, divided over 4 parallel calls. One command of
1,024 revocations bounds the stall of each replica's loop. The command is idempotent, so a repeated run needs no saved progress.

## Suspension

A frontend authenticates with a lease of 2 s on the account, and a shard already withholds a deactivation until the leases have ended. A flag in the account
reuses that, at no cost per request. The first version of it used `UpdateAccount`, whose precondition on the version lets a subscriber that keeps
changing its contact delay the suspension, so it became a command of its own. A CAA check can outlast the lease, so the finalization looks at the cache
again before its commit.

## Overrides

| Option | Why not |
|---|---|
| A file on each frontend | The operator must copy it, and frontends can differ. |
| Events of the sequencer, as for blocked keys | Readers would store account URLs, and events are never removed. |
| A record on the first shard, polled each second | Chosen. A poll reads 10 bytes unless the list has changed. |

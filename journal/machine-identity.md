# Taking authority from a replaced machine

## Problem
A node's authority was its role in any unexpired certificate of the internal root. After the runbook's "Replace a
machine", the old host started, appeared in no status, and revoked a certificate with `mtca admin revoke`. Only a new
root, in three steps on every node, ended that. Even then the check at reload covered open streams only: a client could
open another stream on its TLS connection, and outgoing connections were never checked.

## Options
| Option | Why not |
|---|---|
| Compare the certificate's host with the member's address | Misses a replacement at the same host name, and a removed node that is added again. It stays as a second rule, for machines that the first release replaced. |
| Pin each member's key in the cluster file | Every renewal would change every file and need two pins for a while. A peer with an old file would refuse the replacement and accept the old machine, which is the wrong way round. Existing directories have no pins. |
| A list of revoked certificates | Each renewal adds certificates that the old machine may also hold, and the output directory does not keep them. |
| Membership in the sequencer's Raft log | Reaches all nodes without a reload, but needs a quorum, which is what a replacement may be restoring. |
| **A generation per node name, in the certificate and the cluster file** | Chosen. |

A missing generation is 0, so existing files and certificates are valid as they are. A renewal keeps the generation.
Generations are ordered and signed by the offline root, so a peer with an old file can accept a higher one and refuse
the lower one from then on.

## Wrong guesses
- Refusing every name that the file lacks looked safe. But one sequencer follower that missed an update would then
  exclude a whole new shard. An added node therefore starts at generation 1, which such a peer recognizes as newer than
  its file. Only an unknown name of generation 0 is refused.
- Any peer's refusal was to make a node not ready. That lets a compromised perspective or reader stop every node that
  calls it. Only sequencer replicas, which hold the CA key anyway, are believed.
- A retired root and a replacement first shared one error code. Every node would have reported itself as replaced
  during a rotation of the root.

## Cost
One check per stream and per reload, and none per request.

## What remains
A peer learns of a removal only from its file, and forgets a learned generation when it restarts with an old file, until
it meets the replacement again. A former sequencer host has the CA key; docs/concepts/security.md says what that allows.

## Finder and tests
An independent test of the release (model-labelled). `TestReplacedMachineLosesItsAuthority`,
`TestOnlyTheLatestMachineOfANodeIsAMember` and `TestStreamEndsWhenEitherSideLosesItsAuthority` show it.

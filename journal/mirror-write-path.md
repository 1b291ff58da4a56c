# One path into a mirror's store

## Problem
An upload needed a proof against the pending checkpoint, and respected freezing and the disk share. The catch-up, the join and the copy of an abandoned log needed only the CA's
signature, and wrote to the store themselves. An independent test (model-labelled) found four bugs in that gap; with one, a CA alone removed cosigned entries from all mirrors.

## Decision
Every write goes through `extendStore`, which checks the size limit under the log's lock. A source's entries need a proof first, so the store is always a prefix of the pending tree.
The difficulty is that tlog-tiles proves only smaller trees against a larger one, and a source is often smaller than the pending checkpoint.

| Source | Proof |
|---|---|
| Larger than the pending checkpoint | Its checkpoint goes through `add-checkpoint`, with a proof from its tiles. |
| Behind a CA that keeps advancing | Against an earlier pending checkpoint, which is kept while it covers the next segment |
| Stopped for good, such as a frozen peer with the last copy | A larger source proves the root at the end of the segment, which survives pruning. |
| The CA's reader, while emptied mirrors block the round that would let it advance | The mirror's own cosignature on the source's checkpoint |

The roots of a skip are no entries. They need a proof if they are within the cosigned tree, which the mirror serves at once. Any others are checked when it next signs.

| Option | Why it lost |
|---|---|
| Copy only from sources at least as large as the pending checkpoint | The last three rows would never recover. |
| Prove only cosigned entries, and truncate after a conflict | The CA could fill the disk with branches, and have them offloaded. |
| Lower the pending checkpoint to the source's | The CA could withdraw the evidence of a rollback. |
| Truncate without a clone | With an old state file, the later entries may be cosigned too. |

## Test
`TestMisbehavingCAChangesNoCosignedEntry` runs 1, 3 or 5 mirrors against four branches, false sizes, withheld tiles and corrupt manifests, beside a second CA.

# One mirror for every listed CA

**Problem.** Chrome's policy (Sections 3.2.2, 3.2.6 and 3.3) requires a mirror to pick up new CAs daily, to be able to suspend one, and to serve reads while frozen. A new CA
needed a restart, after which every log waits for its floor, and so for every CA and peer.

## Changing the logs

| Option | Result |
|---|---|
| Build a new mirror in the same process at each reload | Every log loses its floor, which is what the restart cost. |
| Change a log's sources and peers in place | The queries in progress index their answers by peer. Once a log has its floor, they are never used again. |
| **Keep each open log, and open again only one that is still below its floor** | Chosen. A wrong URL is repaired by a reload, and a healthy log notices none. |

The routes had one pattern for each log, which `http.ServeMux` cannot remove. They now have a wildcard and a map, and the metrics a collector.

## Frozen

A frozen log cannot reach its floor, because the CA goes on without it. It therefore serves the checkpoint on its disk without one, and an old disk then serves an older checkpoint. That is
never a wrong one, and the alternative is to serve nothing for good. Unfreezing opens the log again, so it signs only above a new floor.

An independent test (model-labelled) showed that an emptied mirror therefore does not regain a retired CA's log, although its peers have it. It could not serve a checkpoint for those entries without
signing one, which a frozen mirror must not do. The manual now says so.

## What CAs shared

| Resource | Before | Now |
|---|---|---|
| `sign-subtree` outside the exempt subtrees | 200/s in all | 200/s for each CA |
| Protected connections | 64, at 3 or more for each CA | 512 |
| The disk | One CA could fill it, which stops all cosignatures | In the last tenth, the CAs above [an equal share](fixes/mirrors/nearly-full-disk-stopped-a-small-ca.md) get 503 |
| CPU time and fsync | The scheduler's and the kernel's choice | The same |

A fixed quota for each CA was rejected: CAs differ in size by orders of magnitude, and the list gives no size. Directories are measured only while the disk is that full.

`TestOneMirrorServesManyCAsWhileSomeMisbehave` adds 20 CAs at a reload. While one floods, one forks and one is down, the other 17 had no failure in 2,162 uploads and 1,020 reads (one run, 3 busy cores).
The flood was only 230,656 entries there, so it does not show the latency beside a flood that saturates the machine.

## The list

`min_log_number`, `key_sha256` and the states follow the root program's page and two other parsers. No published list with `safe_to_prune_before` was found, so its position in the CA's entry is a guess.
A wrong guess prunes nothing. The list does not say which software a CA runs, so a listed CA gets the weaker floor from checkpoints.

## Other implementations

Real Sunlight and Tessera mirrors (3 and 2) took the output of `mtca log-list` unchanged, and cosigned 4,826 entries and a move to the next log (one run).

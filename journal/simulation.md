# Deterministic simulation

## Sources of nondeterminism

| Source | Solution |
|---|---|
| Raft draws election timeouts from `crypto/rand` | Followers never tick their `RawNode`. The replica has its own seeded timer, and calls `ForgetLeader` and `Campaign`. Replacing the global reader would have prevented parallel seeds. |
| `vfs.MemFS.CrashClone` draws in map order, and cannot model a failed fsync | An own file system, whose power loss depends only on the seed and each path. |
| Pebble flushes, compacts and deletes in the background | Compactions are off, the memtable outlasts a seed, and deletions never count as fault points. |
| Mirror tickets are random | Upload bodies and mirror responses stay out of the trace hash. |

## Cost

A seed first took 173 ms and allocated 115 MB. Sharing file contents between disk copies, and drawing the fault period from
2 to 10 s instead of a fixed 8 s, gave 130 ms and 70 MB together. The rest is flat: signatures 21%, allocation 15%, opening
Pebble 8%. On an overloaded machine, one low-priority process with 16 threads ran 18 seeds/s, and 16 single-threaded ones about
100, so long runs use one process per core.

## Findings

| Seeds that failed | Fault | Fix |
|---|---|---|
| 14 of 2,000 | After a failed fsync of an ancestor directory, the next attempt to create a tile store skipped it. A mirror then cosigned entries that a power loss would drop (I3). | `durablefile.CreateDirectory` |
| 2 of the first 200 | A flipped bit in a record file's version looked like a newer format, and halted a replica for good. | The version is stored twice. |
| 3 of 31,911 | A follower ignored offers of a snapshot that it had. A leader that missed the acknowledgment and needed that follower never committed again. | Raft repeats the acknowledgment. |
| 1 of 85,253 | A delayed duplicate of a download's first request reached its restarted source. The replica installed chunks of two snapshots, and its state was wrong. | Chunks carry their applied index. |
| 3 of 85,253 | A shard used its leader state after a failed read had ended the leadership, and panicked. | A check after the read. |
| 2 of 85,253 | The only replica at the floor was repairing its log store from replicas that needed a leader to apply those entries. | It reports an empty log meanwhile. |
| 3 of 85,253 | Two replicas were damaged at once, because the injector's scan missed a flipped bit in a table, probably in its Bloom filter. The group stopped, safely. | The injector was wrong: it damaged no second replica after flipping a bit in a table, until [the replicas were fixed](fixes/storage/latent-state-damage.md). |

The wrong state appeared once in 85,253 seeds, and only the final comparison of replicas showed it.

Removing the restart rule first shows up in random seeds as Raft's own panic about a commit index beyond the log, which ends the
seed. The fixed scenarios show the loss of data itself. One such mutated seed never ended and used 45 GB, so a seed now ends after
500,000 events.

## Review of the injector's rule for flipped bits

A model-labelled review, independent of the change, accepts it: two damaged replicas at once are outside the fault model, and
a table with an unread damaged block is still damaged. No check or limit changed. It costs some coverage, because the flag
stays set even after that replica has been erased: in seeds 1 to 200, it applied to 39 of 742 attempts to damage a replica.
The documented model was too generous, though. It called a replica repaired once it is `ready`, but nothing scans the state
database, so such damage can stay for long. docs/design/replication.md now says so; a periodic scan would close the gap.

## A mutation that survived

In a full `make test-mutations`, 15 of 16 mutations were detected. "No admission limit" had depended on one of the 60 test seeds
keeping the mirrors away for long enough, and unrelated changes had shifted their schedules. It now has a directed test.

Seeds 1 to 100,016 at a84e89a had no failure. They took under 7 minutes on 56 cores of other machines.
Seeds 100,017 to 200,016 at 7e67605 had none either.
Seeds 200,001 to 300,096 at 85ea1bd had no failure either.

With preferred leaders in the seeds, 1 of 3,000 seeds from 400,001 failed: a [lost Raft log](library-review.md#found-on-the-way).
After the fix, 11,448 seeds at 47b381a and 8,000 at be0a5ec had no failure.

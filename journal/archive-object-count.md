# The archive's log had no bound on its objects

**Problem.** A snapshot was due when the log had grown by half of the state, with 4 KiB added for each entry. That keeps the cost of snapshots proportional to the writes, but lets the number of log objects grow with the state.
At ordinary load nearly every command is an entry and an object. With the 70 GB of uncompressed state that I estimate for 40 million certificates, that is 7 million objects, and more while issuance records accumulate.
A `wal-archive` node lists them in memory, and [starts in 3 s per million](wal-archive-stores.md), so it would miss both 2 GiB and 10 s. A restore would make a call for each. I found this by reading; no test has that many.

| Option | Outcome |
|---|---|
| Numbers instead of names in the node's list | A quarter of the memory, but the start still reads every header, and a restore gains nothing. |
| List only segments, and load their indexes on demand | It bounds the node, but not a restore, and repeats the rules for duplicate names and corrupt tails. |
| **A snapshot after a number of entries** | One condition. The 1.5 million are divided among the groups, so the bound holds for any number of shards. |

**Cost.** Two shards with 20 million certificates and 100 entries a second each now read their state every 1.4 hours instead of every 10. I estimate 100 to 200 s of CPU time for that, or 2 to 4% of a core, and it uploads the changed parts, which include most accounts.
A storm is not affected: at 50 entries a second, each of 14 groups reaches its share after 36 minutes.

# One failed read restarted a whole restore

**Found by** an independent test of buckets (model-labelled). With 1 of 8 responses cut, none of 363 copies of a snapshot finished.

**Cause.** No part was read twice, and an error discarded the new database.

**Fix.** A part is read up to 4 times. After that the replica keeps the database, and the next replay of the same snapshot continues at the next part. Resuming alone would not do, because each window of parallel
reads can contain a failure.

A read of the log also had a timeout of one minute for up to 1,000 objects, which a slow store would miss every time (by reading). Only its requests have timeouts now.

**Cost.** An interrupted copy keeps its disk space until it is continued or replaced. A restart of the replica still starts it again.

**Test.** `TestSnapshotCopyContinuesWhereItStopped`.

**At size.** Three replicas in one process, with real disks and a store in memory, restored 10 GiB of synthetic values, 3% of which were random, from 10,527 objects. With 1 of 100 reads failing (300 of 31,926), that took 58 s on 2 cores,
and all three states had the original's checksum.

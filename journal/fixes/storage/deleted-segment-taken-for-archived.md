# A deleted segment went unnoticed for days

**Found by** an independent test of [an earlier fix](../mirrors/mirror-cosigned-without-its-segments.md) (model-labelled). A mirror cosigned without a deleted segment until a read,
the scrub or the probe of the archive reached it. Those check one segment a minute, so 250 million entries take 3 days.

| Cause | Fix |
|---|---|
| A running node looked only for its newest segment. | Each scrub lists the directory. |
| Each `Offload` took all segments up to the newest missing file for archived. | Only an upload raises `FirstLocalIndex`. |
| So does `Open`, because the disk does not record which segments are archived. | After a start, maintenance probes from the newest segment without a file down to the first object that exists. |

**Cost.** One listing a minute, and one request per log and start, which is repeated every 5 s while the bucket fails.

The mirror still cosigned until that probe. Waiting for it would break the promise that a node starts and issues without its bucket
(`TestRestartedMirrorSignsWithoutItsArchiveBesideAStalePeer`).

**Second fix.** The store records the archived segments before it deletes their files, in the preallocated file that [running time](../../running-time.md) needs anyway. The first local
segment alone would not do: uploads finish out of order, and the segment of the last landmark stays local below archived ones. The record therefore lists up to 43 such exceptions.
The probe remains for stores of earlier releases. While a node runs, a deletion can follow any check, so a shorter interval than the scrub's minute would not close that case.

**Tests.** `TestOneScrubFindsAllDeletedSegments`, `TestSegmentsDeletedBeforeTheStartAreFoundOnceTheArchiveResponds`, `TestDeletedSegmentIsNotTakenForArchived`.

# A deleted segment went unnoticed for days (partly open)

**Found by** an independent test of [an earlier fix](mirror-cosigned-without-its-segments.md) (model-labelled). A mirror cosigned without a deleted segment until a read,
the scrub or the probe of the archive reached it. Those check one segment a minute, so 250 million entries take 3 days.

| Cause | Fix |
|---|---|
| A running node looked only for its newest segment. | Each scrub lists the directory. |
| Each `Offload` took all segments up to the newest missing file for archived. | Only an upload raises `FirstLocalIndex`. |
| So does `Open`, because the disk does not record which segments are archived. | After a start, maintenance probes from the newest segment without a file down to the first object that exists. |

**Cost.** One listing a minute, and one request per log and start, which is repeated every 5 s while the bucket fails.

**Open.** The mirror cosigns until that scrub or probe. Waiting for the probe would break the promise that a node starts and issues without its bucket
(`TestRestartedMirrorSignsWithoutItsArchiveBesideAStalePeer`), and a record of the archived segments is a new format. Neither was built.

**Tests.** `TestOneScrubFindsAllDeletedSegments`, `TestSegmentsDeletedBeforeTheStartAreFoundOnceTheArchiveAnswers`, `TestKnownIssueDeletedSegmentIsTakenForArchived`.

# A mirror without peers could not repair an unpublished segment

**Found by** an independent test of mirrors (model-labelled). A round completes a segment and waits for a quorum. A mirror without `peer_urls` loses that segment, and the sequencer's
leader changes. Issuance then waits until a quorum of the other mirrors has returned.

**Cause.** Readers publish the segment after the round, the round needs the mirror's signature, and the mirror signs nothing before its repair. The CA uploads nothing, because the mirror's size covers the segment.

| Option, on paper | Verdict |
|---|---|
| Sign despite the damage | The quorum would count a mirror that does not store the entries. |
| Truncate to the segment's start, so that the CA uploads it again | It deletes the intact rest of the segment and all later entries, which the mirror has cosigned. The mirror sees the same after a rollback of the CA, whose restore needs those. |

**Fix.** If a source's checkpoint is below the segment and none supplies it, the mirror reports the segment's start as its next entry, as it would with an old disk.
The upload hands each verified bundle to the maintenance goroutine, so a store still has one repair at a time. The result must have the segment's root.
On real processes, issuance had stayed stopped for the 45 s of the test, and now resumes.

**Cost.** If the CA does not upload the segment, each attempt waits 10 s, in which the mirror accepts no upload of later entries. It signs nothing then anyway.

**Test.** `TestMirrorWithoutPeersRepairsUnpublishedSegmentsFromUploads`.

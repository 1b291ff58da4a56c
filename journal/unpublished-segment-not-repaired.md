# A mirror without peers cannot repair an unpublished segment

**Found by** an independent test of mirrors (model-labelled). This bug is open. A round completes a segment and waits for a quorum. A mirror without `peer_urls` loses that segment, and the sequencer's
leader changes. Issuance then waits until a quorum of the other mirrors has returned.

**Cause.** Readers publish the segment after the round, the round needs the mirror's signature, and the mirror signs nothing before its repair. The CA uploads nothing, because the mirror's size covers the segment.

| Option, on paper | Verdict |
|---|---|
| Sign despite the damage | The quorum would count a mirror that does not store the entries. |
| Truncate to the segment's start, so that the CA uploads it again | It deletes the intact rest of the segment and all later entries, which the mirror has cosigned. The mirror sees the same after a rollback of the CA, whose restore needs those. |
| Take the repair from an upload | Safe, and not built. The mirror would report a `next_entry` below its size, and hold a partial segment across requests. |

No data is lost and no answer is wrong. With `peer_urls`, another mirror supplies the segment.

**Test.** `TestKnownIssueUnpublishedSegmentNeedsAPeerForItsRepair`.

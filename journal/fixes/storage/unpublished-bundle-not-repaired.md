# A mirror without peers cannot repair an unpublished bundle

**Found by** an independent test of recent fixes (model-labelled). A mirror without `peer_urls` has a tail file of over 64 MiB, which is deleted or truncated
while a round waits for that mirror. With two other mirrors down, no certificate was issued in the 75 s of the test. A restart of the mirror ends the wait.

**Cause.** Bundles beyond the first 64 MiB are not in memory, and the mirror signs nothing while one is damaged. Readers publish the bundle only after the round.
The [fix for segments](unpublished-segment-not-repaired.md) missed this case: `repairSegments` calls `RepairFromUpload`, and `repairBundles` does not.

**Fix.** `RepairFromUpload` takes a range of entries and the repair to run, and both callers use it.

**Test.** `TestMirrorWithoutPeersRepairsAnUnpublishedBundleFromUploads`.

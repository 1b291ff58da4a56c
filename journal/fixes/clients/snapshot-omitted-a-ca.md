# A snapshot omitted a CA, or was unusable after a takeover

**Found by** an independent test of the clients (model-labelled).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A revoked certificate verified if its CA was down at the first refresh, or was an unreachable reserve. | A missing part counted as "no revocations". | [Only later certificates of that CA verify](../../omitted-cas.md). | `TestOmittedCAIsTrustedOnlyForLaterCertificates` |
| A reserve whose log 1 was closed empty was skipped forever. | The probe asked for that log's checkpoint. | It asks for the signed header of the revocation list. | `TestReserveWithAnEmptyFirstLogIsUpdated` |
| After a takeover, no snapshot verified or refreshed. | A snapshot without a trusted part was an error. | It is a snapshot that omits every CA. | `TestSnapshotOfALostCAVerifiesAndRefreshesAfterTheTakeover` |
| A snapshot of the first release still did not refresh after its CA had retired. | It has no time, which only a verifier needs. | The refresh starts without it. | `TestFirstVersionSnapshotOfARetiredCAIsReplaced` |
| The configured URL passed to the successor, so every refresh failed. | The URL belonged to a position. | The snapshot records its CA. | The same |
| A hung CA used up the caller's deadline. | The CAs were read in turn. | They are read concurrently. | `TestUnresponsiveCAWithholdsNoRevocationOfAnother` |
| A 503 on `landmark-proof` failed the refresh. | Only 404 fell back to tiles. | Every failed request does. A wrong proof is still an error. | `TestFailedLandmarkProofFallsBackToTiles` |

The first version bound the URL only in snapshots with several CAs. `TestClientsKeepRunningThroughEveryChangeOfTheCA` failed with a snapshot from before the
reserve was added, which is also the form of earlier releases. For such a snapshot, one request now decides whose URL it is.

The cost: `mtca snapshot` replaces another operator's snapshot with a warning instead of an error, because it cannot tell that from a takeover.

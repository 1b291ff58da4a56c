# Smaller faults of the clients

**Found by** an independent test of the clients (model-labelled).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The monitor accepted one partition's CRL under every URL. | It discarded the CRL's scope. | The scope must name the partition. | `TestCRLOfAnotherPartitionIsAProblem` |
| A new daemon exited after one failure of its DNS hook, or for a busy port. | Only the CA's errors counted as transient. | These do too, and so does a full disk. | `TestNewDaemonRetriesAfterAFailedDNSHook` |
| `mtca snapshot --out LINK` replaced the link, so its target got no revocation. | The rename did not follow the link. | It resolves the path first. | `TestSnapshotIsWrittenToTheTargetOfALink` |
| A daemon never deployed what a run without a hook had renewed. | Only a run with a hook left the marker. | Every change does. | `TestChangeByARunWithoutAHookIsDeployed` |
| `Dialer` sent a Unicode server name, which selects no certificate. | Only the verification converted it. | The handshake uses the ASCII form. | `TestDialerSendsTheASCIIFormOfTheName` |

The monitor still does not check that each entry of a CRL is in the partition that its certificate names, which would need every revoked log entry.

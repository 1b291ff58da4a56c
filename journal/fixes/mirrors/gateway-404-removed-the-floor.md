# A gateway's 404 removed a mirror's minimum size

- **Found by** an independent test of the mirrors and their storage (model-labelled).
- **Symptom.** With `floor_from_checkpoint`, a mirror on an old disk served and cosigned a smaller tree while the CA's gateway responded with 404.
- **Cause.** A 404 counted as "no checkpoint" even for a log that the mirror stored, and so did a peer's once all had responded.
- **Fix.** For a log in use, the CA's 404 counts only with the checkpoints of a peer quorum, or a response of every peer itself. With fewer than 2 peers, the mirror must have cosigned nothing.
- **Rejected.** Never believing it for a log in use: a CA publishes its first checkpoint only after the mirrors have cosigned it, so a restart in between would deadlock.
- **Cost.** A mirror without peers that restarts after its first cosignature, which the CA then never publishes, needs `override-floor`.
- **Tests.** `TestStatus404OfAGatewayIsNoMinimumSize`, `TestRestartBeforeTheFirstPublishedCheckpointNeedsNoOperator`.

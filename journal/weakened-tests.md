# Tests that had been weakened

**Found by** a review of the tests' history (model-labelled).

| What passed unnoticed | Now |
|---|---|
| Correct orders that failed permanently in a fault run, because the criterion counted as performance | Every run evaluates it. |
| A healthy frontend's 503 or `badNonce`, which the tests' client repeated for 90 s | It repeats them only after the test has injected a fault. A refusal by admission control is still repeated, because tests share the machine. |
| A healthy frontend's `badNonce` to `testcluster.Subscriber`, whose client repeats it | It fails the test, unless a fault or a reload preceded it, or the response took a second. Only the rotation of the TLS root, which closes connections, showed one. |
| Up to 512 MiB in `TestOversizedNestedAndSlowRequestsAreRejectedInBoundedMemory` | The limit is 256 MiB again; 18 measurements gave 130 to 199 MiB. |
| Three tests of `mtc` that skipped silently in CI without their vectors | `testutil.FindVector` fails there (`TestMissingVectorFailsInCIAndSkipsElsewhere`). |
| Data races, because CI never ran the race detector | It runs on the packages that share the most state. The mutations still run only by hand. |
| No certificate after the restarts in `TestReplaceMirror` | It waits for one. |

The governor's test keeps its burst of 100 ms: the same commit made a long mean delay raise the limit on purpose.

A second review, of every test that changed after 58bd425, found these. None of the stricter tests then showed a bug.

| What passed unnoticed | Now |
|---|---|
| In `TestIncidentEveryCANodeRestoredDuringARound`, any fork after the checker's first five examples, and a second root for the lost size | The violations must equal the uploads of the lost checkpoint, which must have one root. |
| Any answer to the download of an expired certificate, once the frontend had asked a reader | `TestExpiredCertificateIsServedWhileAReaderHasItsProof` compares the bytes of both forms. |
| A missing or premature object `pruned` in `TestSegmentsAreArchivedAndThenPruned` | It counts them. |
| An admission budget that grows slowly, or not after a pause: both assertions were lost with the old gate | `budget_test.go` has them, with the original limit of 1 s. |
| Recovery seeds in which no shard skips a used epoch | `TestRecoverySeeds` expects that event again. It occurred 35 times in 300 seeds, so the test runs 60. |
| A simulation that cannot see a revocation which only a silent reader holds: 160 rollback seeds passed with that mutation | `TestRevocationThatOnlyAnUnresponsiveReaderStoresSurvivesARollback` fails with it. |

Two changes follow the product. `TestSnapshotRejectsWhatItCannotProve` expects `ErrFork` for a changed landmark only without a later
revocation list, and `TestIncidentEveryCANodeRestoredFromBackup` loses its nodes between two rounds. Each other case has its own test.

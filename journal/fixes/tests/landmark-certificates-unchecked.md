# The history check never verified a landmark-relative certificate

- **Found by** a review of the tests' coverage (model-labelled).
- **How it showed:** `mtca-sim check` passed without reading one, although docs/concepts/guarantees.md cites `certificates` for both forms.
- **Cause:** the load generator verified them with the product's own verifier, and recorded none.
- **Fix:** it records the first of each landmark subtree, and the rejected ones. The check requires a proof in the final log, no
  cosignature, and a subtree of the first published landmark that covers the entry.
- **Limit:** only a run with `--landmark-fraction` has such records. The earlier large runs, whose checks covered only some
  generators, were not repeated.
- **A complete check on one machine:** 8 generators, all 7 copies, both forms, and a kill of the sequencer's leader, a shard's leader and a frontend.
  At 240 orders/s on fa544a4, all 16 applicable checks passed for 58,802 certificates. An earlier run on 9883133 offered 1,000/s at a load average of
  350 on 32 cores. Its 134,476 certificates passed all checks but `latency`: 33% took under 10 s, and 984 orders became invalid, the first
  because a generator's site timed out.
- **Tests:** the cases of `listLandmarkCertificateMutations` in `internal/sim/check`, and `TestCheckVerifiesRecordedLandmarkCertificates`.

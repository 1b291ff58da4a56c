# The history check never verified a landmark-relative certificate

- **Found by** a review of the tests' coverage (model-labelled).
- **How it showed:** `mtca-sim check` passed without reading one, although docs/guarantees.md cites `certificates` for both forms.
- **Cause:** the load generator verified them with the product's own verifier, and recorded none.
- **Fix:** it records the first of each landmark subtree, and the rejected ones. The check requires a proof in the final log, no
  cosignature, and a subtree of the first published landmark that covers the entry.
- **Limit:** only a run with `--landmark-fraction` has such records. The earlier large runs were not repeated.
- **Tests:** the cases of `listLandmarkCertificateMutations` in `internal/sim/check`, and `TestCheckVerifiesRecordedLandmarkCertificates`.

# Wrong answers of the status page

- **Found by** an independent test of the status page (model-labelled).
- **Symptom:** a revoked certificate was *valid* after another pasted one, or at a stale reader. An altered one was described as signed.
  Common forms of serial numbers were refused, and a refresh cleared the selection.
- **Cause:** the look-up used the first certificate and any reader's answer, and listed cosigners without verifying them.
- **Fix:** several certificates are refused, cosignatures are verified, and *valid* needs a reader that has confirmed its data with the
  sequencer. The plots shade the intervals whose counts may be incomplete.
- **Cost:** without a leader of the sequencer, the answer is *unknown*.
- **Tests:** `TestLookupStatesOnlyWhatItVerified`, `TestSerialNumbersAreAcceptedAsProgramsPrintThem`, `e2e/statuspage_accuracy_test.go`.

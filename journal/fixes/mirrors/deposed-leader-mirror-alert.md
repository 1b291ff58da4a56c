# A deposed leader paged about honest mirrors

- **Found by** an independent test of the core (model-labelled).
- **Symptom.** A leader that resumed after a pause, and could not hear its peers, reported all 5 mirrors as excluded for up to 1.6
  s. One scrape fired `MirrorAheadOfLog`.
- **Cause.** The mirrors held its successor's checkpoints, and the alert had no `for`.
- **Fix.** The alert needs 2 minutes. The metric still shows what that replica sees.
- **Test.** `TestAlertRulesFire`, whose healthy cluster has one such sample.

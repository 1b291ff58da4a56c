# A failing bucket raised no alert

**Found by** two independent tests of the operator's procedures (model-labelled). While the bucket answered 403, every archived tile got 503, and no alert was pending.

**Cause.** No rule used `mtca_storage_maintenance_failures_total`.

**Fix.** `StorageMaintenanceFailing` fires after 15 minutes of failures, and the counter starts at 0. The probe of the archive fails once a minute, so an idle node raises it too.
`mtca status` is unchanged: the node is ready, and the CA issues.

**Cost.** One more series per log.

**Tests.** `deploy/prometheus/alerts_test.yml`, `TestAlertRulesUseExistingMetrics`.

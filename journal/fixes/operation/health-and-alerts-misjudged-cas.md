# The health and an alert misjudged several CAs

**Found by** an independent test of the operator's tools (model-labelled).

| Symptom | Cause | Fix |
|---|---|---|
| While no order could complete, the status was "degraded" and `mtca_cluster_can_issue` was 1. | The sequencer of any active CA counted, even without a share. | Frontends report the CAs with a share. One of those needs both a working sequencer and a reader. A frontend without any has an outage. |
| `GroupWithoutLeader` paged for a day after a retirement. | The rule takes the groups from the last day's series. | It excludes those in the new metric `mtca_cluster_retired_group`. |

A metric of the current groups lost: it comes from the sequencers, so it would vanish in the outage that the alert is for.

**Tests.** `TestOnlyACAWithAShareCanIssue`, `TestHealthFollowsTheSharesAndRetirementsOfCAs`, and a case in `deploy/prometheus/alerts_test.yml`.

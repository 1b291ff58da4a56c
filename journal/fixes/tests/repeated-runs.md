# Repeated runs of single tests

**Problem.** A test that failed in one run of five had gone unnoticed through many runs of CI.

**Method.** Each test outside the simulation ran in its own process and network namespace, many at once on 4 cores of an overloaded machine, with `GOMAXPROCS` 2, 4 or 8, and with the race
detector where CI uses it. Each got the same CPU time, or more if it had changed recently. That gave over 136,000 runs, and at least 10 for two thirds of the tests. Most end-to-end tests ran only once.

| Failure | Cause |
|---|---|
| `TestProxyDoesNotResumeTheSessionOfARemovedCertificate`, once | [A bug of the proxy](../clients/proxy-served-an-outdated-certificate.md) |
| `TestOverloadScenarios`: two scenarios had timeouts and no rejection. | Probably the method. The test normally runs alone, and here shared its server's core, which issued about 220 certificates. Alone on 2 cores an earlier run issued over 1,200 and rejected over 4,000 in each scenario. Not repeated. |
| `TestEveryNodeRecoversFromFaultsUnderLoadWithPruning` reached the limit of 8 minutes in its final checks. | Probably the method: it got 0.4 cores. On 2 cores it had taken 264 s, the longest of all tests. Not repeated. |

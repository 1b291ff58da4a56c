# Two incident tests timed out on starved cores

**Found by** a run of the suite at a load average of 350 on 32 cores. The second test's 18 nodes got 0.46 cores, and delivered half of the offered load. None of its history checks failed.

| Test | Failure | Seen again with two clusters on one contended core |
|---|---|---|
| `TestIncidentConcurrentFinalizationAndFrontendCrash` | 503 for a registration, before any fault | In 2 of 6 tests a registration's call to the shard timed out. |
| `TestIncidentFormerLeaderAfterDeactivation` | The final reading of one order exceeded 15 s. | Reads of orders exceeded 15 s too, mostly at their request for a nonce. No test failed at that step. |

**Cause.** A lack of CPU time, as far as those runs show; the original nodes' logs were not kept. The final reading also starts 512 subscribers at once.

**Change.** None. A 503 is the right answer, and the tests keep their limits.

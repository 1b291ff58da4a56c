# The first run of all tests on 2 cores

`make test` of 5ebf54c0 took 74 minutes on 2 cores of a busy machine, and one test failed, through [a defect of its own](nonce-check-missed-the-faults.md).

| Package | Time | Its timeout | Now |
|---|---|---|---|
| `internal/sim/simulation` | 528 s | 10 minutes | 30 minutes |
| `e2e` | 52 minutes | 60 minutes | 120 minutes |

No test's own limit has changed.

`TestEveryNodeRecoversFromFaultsUnderLoadWithPruning` had once failed on starved cores, where an emptied mirror needed 23 to 55 s for a segment. That did not repeat: it passed twice on 2 cores, beside other
clusters, in 264 and 207 s. In the second run, the two mirrors whose logs were read skipped the pruned entries 2 to 7 s after a start without data, and the test went on 6 to 19 s later, with up to four segments uploaded.
The cause of the earlier failure is not known.

The tests that eight packages have gained since a9db680f (`admission`, `certrequest`, `frontend`, `mirror`, `monitor`, `node/peers`, `sequencer`, `validation`) also passed 1 to 10 times each while
their process was stopped for 0.6 s about once a second. Most of the frontend's still have deadlines in real time, of a second or more.

# Tests that had been weakened

**Found by** a review of the tests' history (model-labelled).

| What passed unnoticed | Now |
|---|---|
| Correct orders that failed permanently in a fault run, because the criterion counted as performance | Every run evaluates it. |
| A healthy frontend's 503 or `badNonce`, which the tests' client repeated for 90 s | It repeats them only after the test has injected a fault. A refusal by admission control is still repeated, because tests share the machine. |
| Up to 512 MiB in `TestOversizedNestedAndSlowRequestsAreRefusedInBoundedMemory` | The limit is 256 MiB again; 18 measurements gave 130 to 199 MiB. |
| No certificate after the restarts in `TestReplaceMirror` | It waits for one. |

The governor's test keeps its burst of 100 ms: the same commit made a long mean delay raise the limit on purpose.

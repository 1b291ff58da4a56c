# Programs died when the reader of their output exited

**Found by** an independent test of the clients (model-labelled).

A node, the proxy and the daemon died of SIGPIPE at their next log line. Go ends a process that writes to a broken descriptor 1 or 2 unless
it handles the signal, and only `mtca dev` did.

Every long-running command now calls `brokenpipe.Ignore`. The monitor's output is its result, so it exits with 1 and repeats the event in its next run.
Hooks inherited the broken pipe and would have failed forever, so they get the null device instead. Copying their output through a pipe of our own was
rejected, because a server that a hook starts would die when that pipe closes.

The tests are `TestProgramsOutliveTheReaderOfTheirOutput` and `TestDeployHookRunsAfterTheReaderOfTheOutputHasExited`. The log lines are lost.

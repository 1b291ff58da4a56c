# Two overlapping `recover` commands stored the entries of log 1 in log 2

**Found by** an independent test of the operator's tools (model-labelled), with one delayed response of a mirror for each command.

**Cause.** A restore step applied to whichever log was halted, and the command took every rejection for a fork.

**Fix.** Each attempt has a random ID, and names its log. Its first step stores the ID in the replicated state, and the steps and the closing of any other attempt then change nothing.

**Rejected.** A log number alone lets two commands with different sources interleave within one log. An ID in the leader's memory is lost at an election.

**Cost.** The earlier command ends with an error.

**Test.** `TestOverlappingRecoveriesMixNoLogs`.

# One failed request hid a later log from the monitor

**Found by** an independent test of the clients (model-labelled), from the code. With all mirrors skipped, `mtca monitor --once` exited with 0 although the request for log 2 had failed.

**Cause.** Any error for a log that no source had served counted as an unused log number.

**Fix.** Without mirrors, only "not found" does. Another error is repeated and then reported, unless the first log has already failed.

**Cost.** Such a monitor reports a proxy that answers other than 404 or 410 for unused log numbers.

**Test.** `TestFailedRequestForALaterLogIsAProblemWithoutMirrors`.

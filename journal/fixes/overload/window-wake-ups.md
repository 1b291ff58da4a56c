# Each WINDOW_UPDATE woke every waiting response

**Found by** a review of the public limits, and reproduced by an independent test of the protocols (model-labelled): 260 KB of frames cost 14 to 18 s of CPU time.

**Cause.** All blocked streams of a connection waited on one condition variable.

**Fix.** Each stream has its own, and `resumeStreams` signals only as many as the windows allow. An earlier attempt charged each wake-up to the
client, which bounded the damage but not the work. The cost is one pass over the connection's streams per frame that may open a window.

**Test.** `TestWindowUpdateResumesOnlyStreamsThatCanSend`.

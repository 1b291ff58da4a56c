# A monitor did not restart after a mirror's replacement

**Found by** reading, in an independent test of the clients (model-labelled), and then reproduced on a development cluster. A running monitor whose `--mirror` named a replaced mirror followed the change
of its trust file, but the same command line then exited with 2.

**Cause.** Only the reload ignored a mirror that is not trusted.

**Fix.** A start ignores it too, if the state shows that the monitor has followed it, or if its URL is empty. Any other unknown ID is still an error, because it is probably mistyped.

**Test.** `TestOptionsMayNameAMirrorThatWasReplaced`.

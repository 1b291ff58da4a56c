# A sequencer restored from before `next-log` appended to the closed log

- **Found by** an independent test of the operator's tools (model-labelled).
- **Symptom.** Each order of log 2 got a second leaf in log 1, a blocked key included.
- **Cause.** The check asked the mirrors only for the current log.
- **Fix.** It asks them for every later log number too.
- **Test.** `TestMirrorsRevealALostMoveToTheNextLog`.

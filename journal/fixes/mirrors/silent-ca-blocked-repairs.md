# A silent CA blocked a mirror's repairs for another CA

**Found by** an independent test of mirrors (model-labelled). A healthy CA's damaged segment was not repaired within 6 minutes, and the mirror cosigned nothing for it.

**Cause.** One goroutine repaired all logs, and waited 30 s for each source of each damaged segment of the silent CA.

**Fix.** Each CA has its own goroutines. The logs of one CA share their sources, so they stay together.

**Cost.** A mirror may hold one segment in memory for each CA.

**Test.** `TestUnresponsiveSourcesOfOneCADelayNoRepairOfAnother`.

# `mtca dev` stalled while it started its nodes

**Found by** one CI run on a shared machine, in the setup of `TestOverrideFloorLetsMirrorServeWithoutTheCA`. **The cause is not known.**

**Symptom.** The supervisor started 13 of 18 nodes, and then printed nothing for 60 s. It continued when the test sent SIGTERM and SIGCONT.

**Guesses.** A lost wake-up around `StartProcess` did not show in 14,000 runs of a program that starts 18 processes in that way. Another user's SIGSTOP to a reused
process ID would fit, and nothing confirms it.

**Change.** After such a timeout the error has the supervisor's stacks. There is no test.

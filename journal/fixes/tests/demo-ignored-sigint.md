# The demo's test hung in a background job

**Found by** a run of the suite as a background job of a shell script. `TestDemo` timed out after 8 minutes.

**Cause.** Such a job ignores SIGINT, its children inherit that, and a shell cannot trap a signal that was ignored at its start.

**Fix.** If SIGINT is ignored, `TestMain` installs a handler for it, so that children start with the default action.

# An incident that only an absent reader stored was lost

**Found by** [an independent check of the promises](../../promise-check.md) (model-labelled). After a loss of the sequencer and its archive, a reader that had not taken part in `recover` returned an
incident's revocations, but not its name, set or renewal window. Its subscribers were no longer asked to renew. The same held for the window of a range, and for a reader with another history.

**Cause.** Only revocations and blocked keys could be repeated at a new position. Windows could not, because the latest one applies.

**Fix.** Windows and the blocks of sets are repeated too. A repeated window ranks by the time at which it was set, so it replaces none from after the recovery. Like revocations, they are
clipped to the reader's certified entries.

**Cost.** A reader may now set windows in closed logs, where it could already revoke.

**Test.** `TestReturnedReaderHasLostIncidentsAndWindowsRepeated`.

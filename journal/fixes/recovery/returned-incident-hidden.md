# A returned incident was hidden by a later one of its name

**Found by** an independent test of the recovery's fixes (model-labelled). After `recover --without`, the operator created an incident with the lost one's name, and then the reader returned.

**Cause.** `repeatRenewalWindow` omits the check of the name, and `findIncidentWindows` keeps one set for each name. The third release lost the incident altogether.

**Fix.** If another unexpired incident has its name, a repeated window gets its set's ID as a suffix. A further repetition finds the window under either name, and adds nothing.
Keying incidents by name and set was rejected, because every command selects one by its name alone. The later incident keeps the name, since the operator's scripts use it by then.

**Cost.** None. The audit records from before the loss have the old name, and the same `set_id`.

**Test.** `TestReturnedIncidentGetsAnotherNameIfItsOwnWasUsedAgain`.

# `restore-log` succeeded, and the sequencer halted again each time

- **Found by** an independent test of restores and overrides (model-labelled).
- **Symptom.** One reader had more batch records, and the other more events.
- **Cause.** The restore took both from the reader with the most events.
- **Fix.** It takes the maximum of each.
- **Test.** `TestRestoreTakesRecordsAndEventsFromDifferentReaders`.

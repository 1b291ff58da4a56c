# A reader with a batch record that `restore-log` had not seen never followed again

- **Found by** an independent test of the core log (model-labelled).
- **Symptom.** Its old disk returned after the restore, and it reported "batch record [1, 3) does not follow the stored records"
  without end.
- **Cause.** The restored sequencer certifies the remaining entries with other boundaries, and a stored record could not be
  replaced.
- **Fix.** A copy deletes the records that a verified one overlaps, and goes back until the boundaries meet.
- **Cost.** That reader then serves other bytes for those certificates, the same as the other readers.
- **Test.** `TestCopyReplacesRecordsWithOtherBoundaries`.

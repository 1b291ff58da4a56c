# A plain mirror's pending size hid the seal records

- **Found by** an independent test of [seal records](rollback-delayed-checkpoint.md) (model-labelled).
- **Symptom.** After an override had lost one round, the leader waited for a mirror that "claims pending size 2", and `restore-log` said that it had not halted.
- **Cause.** Records were compared only after every mirror had answered, and that mirror counted as silent until the seal was restored.
- **Fix.** They are compared once the readers and a quorum have answered, or after 2 s. A recorded size explains a pending one.
- **Cost.** A sequencer that has lost a recorded seal now halts while a mirror is silent, instead of waiting.
- **Test.** `TestSealRecordExplainsThePendingSizeOfPlainMirrors`.

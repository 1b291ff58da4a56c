# An empty reader served a halted sequencer's old state

- **Found by** an independent test of the operator's tools (model-labelled).
- **Symptom.** The reader was ready, served size 3 after size 10, and omitted a revoked range.
- **Cause.** It took the head of a halted sequencer as its floor.
- **Fix.** The sequencer gives no head [until a rollback is ruled out](halted-sequencer-answers.md).
- **Cost.** A reader that restarts during a halt answers 503 until the halt ends.
- **Test.** `TestRestoreWithEmptyReadersNeedsConfirmation`.

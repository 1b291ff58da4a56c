# Irreversible commands ran without confirmation

- **Found by** an independent test of the operator's tools (model-labelled).
- **Symptom:** `admin revoke-range` over the whole log, and `admin next-log`, took effect at once.
- **Cause:** the commands had no preview. Nor had `discard-pending`, which deletes evidence of a signature.
- **Fix:** each prints its effect, with sizes from the new admin operation `list-logs` or the mirror's status, and requires `--yes` or the
  answer "yes" on a terminal. Piped input is not read, because it belongs to the script's other commands.
- **Cost:** scripts need `--yes`. The new `revoke-range` and `next-log` need an upgraded node.
- **Test:** `TestIrreversibleCommandsNeedAConfirmation`.

# A repeated flag dropped its first value

- **Found by** an independent test of the operator's tools (model-labelled).
- **Symptom:** `admin revoke --serial A --serial B` revoked only B, and `verify --name wrong --name right` succeeded.
- **Cause:** the parser overwrites a scalar flag, and a map's key, at each occurrence.
- **Fix:** both programs take their parser from `cmd/internal/commandline`, which rejects the repetition of a scalar flag or a map
  key. `--serial` and `--name` are lists. `revoke` attempts every serial number, also after one fails.
- **Cost:** a script that overrides a flag by repeating it exits with 2.
- **Tests:** `TestRepeatedFlagAppliesEveryValueOrIsAnError`, which covers every flag of every command, `TestRepeatedMapKeyIsAnError`
  and `TestVerifyChecksEveryName`.

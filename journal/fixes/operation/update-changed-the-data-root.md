# `init --update` accepted another `data_root`

- **Found by** an independent test of plain use (model-labelled).
- **Symptom.** After that change and a restart of all nodes, own mirrors included, the CA started log 1 again. Two valid certificates had one serial number.
- **Cause.** The update rewrote every `data_dir`, and nothing told the operator to move the data.
- **Fix.** The update refuses it. Nodes do not, so that one whose cluster file has changed earlier still starts.
- **Cost.** Data moves node by node, through `data_dir`.
- **Test.** `TestUpdateRejectsAnotherDataRoot`.

# Retiring the first of two readers or frontends stopped issuance

- **Found by** an independent test of the operator's tools (model-labelled).
- **Symptom.** Orders got 503 from the first reload until the remaining machine was reinstalled, which also erased the last reader's copy of the log.
- **Cause.** The runbook removed the last entry first, and then gave the retired entry to that machine. In between, all nodes refused the only running one.
- **Fix.** The runbook reverses the order: a second process on that machine takes the retired entry, and the last entry goes when it is ready.
- **Rejected.** Letting an entry take the address of a removed one. The node's name would change with it, so it would still restart on an empty disk.
- **Cost.** The machine runs two processes for a while, and keeps the new ports.
- **Test.** `TestRetireFirstOfTwoFrontendsAndReadersUnderLoad` follows the new steps. The program did not change.

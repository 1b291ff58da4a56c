# Revocations had no audit record, or one that searches missed

**Found by** an independent test of incidents (model-labelled). A revocation that committed after a 503 had no record. Those for a compromised key were not found by name, account or order, and one was doubled.

[The audit record of a revocation](../../revocation-outbox.md) has the cause, the fix, its cost and the tests.

# Three procedures of the runbook were wrong or missing

**Found by** independent tests of the runbook and of plain use (model-labelled). Only the runbook changed, so no test in the repository covers them.

| Symptom | Cause | Fix |
|---|---|---|
| With overlapping replacements of mirrors, new certificates failed under a policy that was current 27 days earlier. | Step 3 gave the sequencer `ca/trust.json`, which already held the second policy. | It uses the copy that was published 30 days earlier. |
| Downloads of valid certificates got 503 after the readers were emptied to end a report of a lost blocked key. | The first release had abandoned the log below the readers' size, so they held the only batch records. | The key goes into the operator's list, and a ready reader stays until those downloads have ended. |
| A generated `public.pem` expired after 2 years. | No command or page renewed it. | Two OpenSSL commands. A renewal by `init --update` was rejected: its file would be copied over a certificate that the operator installed only on the node. |

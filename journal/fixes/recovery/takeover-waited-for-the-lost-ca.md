# A takeover waited for the lost CA

**Found by** an independent test of the operator's tools (model-labelled). The first CA's sequencer was lost, and the shard had restarted without an archive that confirmed its disks. `set-shares` failed, `recover` refused,
and the frontends rejected the retirement because the CA still had a share.

**Cause.** The shard serves nothing until every active CA has responded to its history check, and it stores the shares.

**Fix.** The shards get the retirement first, which ends their wait. The manual has that order, and the shard's reason names it once another CA has responded. On real processes, with an empty archive and with none,
`set-shares` then needed no `--force`, and a compromised key stayed blocked. Letting the check skip an unresponsive CA was rejected on paper: only that CA can reveal old disks, so the operator must decide that it is lost.

**Test.** `TestRetirementOfALostCAEndsTheHistoryCheck`.

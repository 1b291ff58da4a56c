# A short stall withheld new CRLs for ten times as long

- **Found by** a repetition of the check with readers 160 ms away and 100 revocations a second for 5 minutes (model-labelled).
- **Symptom.** At a load average of 270 on 32 cores, one revocation took 11.9 s to reach a CRL, against a limit of 10 s. A second run had 4.5 s.
- **Cause.** The pause after a set was ten times its elapsed time, which includes a Raft commit and any stall of the disk or the process. The first run
  kept no timeline, so this is its likely cause only. The test shows the mechanism: a stall of 7 s gave no new CRL for over a minute.
- **Fix.** The pause follows from the size of the set, as that of the revocation list does. One more run then had 3.3 s.
- **Cost.** On a CPU that is half as fast, a mass revocation takes twice the share of a core.
- **Test.** `TestStallDuringOneSetOfCRLsDoesNotPostponeTheNext`.

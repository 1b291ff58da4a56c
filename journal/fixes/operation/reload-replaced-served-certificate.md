# A changed ACME host stopped all clients at the reload

**Found by** an independent test of the operator's tools (model-labelled). After `init --update` and a reload, neither the old nor the new URL worked, and `mtca status` exited with 0.

**Cause.** The reload took the certificate for the new host, while `acme.url` awaited a restart.

**Fix.** Such a certificate awaits the restart too, at no cost. A first version failed the reload, which interrupted the runbook's steps.

**Test.** `TestReloadKeepsTheCertificateOfTheServedHost`.

An independent test of that fix (model-labelled) found that a reader's generated certificate lost the former host of a moved log. It now has the hosts of `log.former_urls`
(`TestGeneratedCertificateOfAReaderKeepsItsFormerHosts`).

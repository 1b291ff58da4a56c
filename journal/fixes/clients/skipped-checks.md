# Commands succeeded after skipping a check

**Found by** an independent test of the clients (model-labelled). Each case exited with 0.

| Input | Cause | Fix |
|---|---|---|
| False fork evidence followed by a PEM block | `inspect` tried PEM first, and ignored the text around it. | JSON comes first. |
| `inspect --trust ""`, `monitor --watch ""` | An empty value counted as an absent flag. | It is an error. |
| A second certificate whose BEGIN line lacks a dash | It counted as text between blocks. | Each END line needs a BEGIN line. |

An earlier one found that `verify --json` called a standalone certificate `landmark-relative` if the snapshot covered it, and that `inspect`
refused CRLs (`TestVerifyReportsTheFormOfACoveredCertificate`, `TestInspectPrintsACRL`).

The cost is that text around PEM blocks can no longer contain `-----END `.

**Tests.** `TestRequestedCheckIsNeverSkipped`, `TestBlockWithACorruptFirstLineIsNotSkipped`.

# A suspension made a processing order invalid

**Found by** an independent test of accounts and orders (model-labelled). An account was suspended and resumed during a slow CAA lookup, and its order was `invalid` for good.

**Cause.** A finalization stored every problem below 500 as its result.

**Fix.** It returns the problem of a suspension without storing it. A poll after the resumption starts the check again. It costs nothing.

An independent check of recorded histories (model-labelled) then found that a finalization which met the suspension got 403, although its certificate was issued after the resumption. It now gets the order, as `processing`.

**Tests.** `TestFinalizationContinuesAfterASuspension`, `TestFinalizationThatMeetsASuspensionIsProcessing`.

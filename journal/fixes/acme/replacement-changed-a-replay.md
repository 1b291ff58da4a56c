# A fix of replacements changed the replay of earlier commands

**Found by** a review of the fixes (model-labelled), and reproduced on the state machine. It was not seen on a cluster.

**Cause.** The third release judged the previous replacement of a certificate at the command's time. A fix judged it as expired if it came from an earlier era, for stored commands too. The results differ if the claim
for such an order was applied between the leader's stamp and the command. A replica that applied the command before the upgrade then had no order, and one that replayed it afterwards had one.

**Fix.** The leader sets `ExpiresEarlierEras` in its commands, and those without it keep their result.

**Cost.** One byte in each order's command.

**Test.** `TestOnlyCurrentCommandsExpireAReplacementOfAnEarlierEra`.

# A replica that had never joined counted as a lost disk

Simulation seed 1965 found it in the rule for the [loss of a majority](../../majority-loss.md). One replica of a new group reported its empty disk and
crashed before it had stored a term. The other two elected a leader. When one of them was damaged, two of three disks looked lost, and
the group waited for an operator after a single disk fault.

Nobody can tell that disk from an erased one afterwards, so a new group now elects no leader until every replica has stored its first term.
A first start needed every replica before, too; it takes one more tick.

Test: `TestCrashDuringFirstStartIsNoLossOfData`.

# The third release opened directories that it cannot read whole

**Found by** a review of the changelog against the changes of formats (model-labelled).

**Cause.** Several fixes appended fields, added tables and moved a bucket's keys, and none raised the version in `owner.json`. After a downgrade, the third release would have
ignored a missing head and the restrictions, and would not have found the new objects of its archive.

**Fix.** The version is 4. Directories of the versions 1 and 3 open as they are.

**Test.** `TestOwnerStampOfAnEarlierFormatIsMigrated`.

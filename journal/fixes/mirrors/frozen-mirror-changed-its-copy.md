# A frozen mirror changed its copy, never repaired it, or signed again

- **Found by** an independent test of the mirrors and their storage (model-labelled).
- **Symptom.** A frozen mirror kept copying segments, or skipped past its own checkpoint. After one flipped bit in its tail file it responded with 503 for good. When the list changed
  its state to `REMOVED`, it cosigned again.
- **Cause.** The catch-up ignored the frozen state and copied only whole segments. Only an upload ended a repair. The list's parser dropped a removed or faulty entry before anything read its state.
- **Fix.** The size limit of a frozen store is its cosigned size, [for every writer](../../mirror-write-path.md). The catch-up copies up to the cosigned checkpoint, also within a segment, and
  then verifies its root. The state of a mirror's entry is parsed apart from its other members.
- **Cost.** None.
- **Tests.** `TestFrozenMirrorNeitherCopiesNorSkips`, `TestFrozenMirrorRepairsItsTail`, `TestFrozenOrRemovedMirrorStaysFrozen`.

# A backlog was left behind when its sensors moved

**What went wrong.** `levee hosts apply` moved a sensors process without its flash, and then deleted the old folder. Every reading that had no receipt was lost, none was counted as dropped, and the command reported success.

**Fix.** The flash file is copied before the move, as a store is. It needs no snapshot, since a page never changes its place. Free pages are now all zeros, so a copy that races with a write cannot give one sensor another's records.

**What is left.** A reading that is taken between the copy and the move, and has no receipt by then, is still lost. Stopping the sensors for the copy would lose those slots too, and also the ones that do get a receipt.

**Test.** `TestABacklogMovesWithItsSensors`.

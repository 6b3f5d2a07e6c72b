# A move deleted the only copy of kept answers

Found by a model that tested the operator's tools.

## How it showed

`levee hosts apply` moved two shards of one replica each, or one replica while its twin was off. Each answer that had been kept between the snapshot and the cut-over was `SUMMARY ONLY` for good. Another such model lost them with one process too: it interrupted the move and applied the earlier list, which overwrote the store that had been kept.

## Cause

The old folder was kept only in a network of one control process. Any other process passed for one that has the answers.

## Fix

No control store is deleted or overwritten until its process has stopped, and its answers are on a running process's disk. The command compares the two stores by their digests, as processes do, and carries over what differs. That holds for a move, for a replica that `levee grow` removes, and for a store that a process finds when it moves back. If it fails, the command keeps the store and exits with 3.

Keeping the folder in more cases was the smaller change. But no command takes salvaged answers back into a network, and the runbook says to switch the machine off.

## Cost

The supervisors and the control processes each take one more call from the root, so the command needs machines of this release. A lone control process no longer leaves its folder behind.

## Test

`TestAnOldControlStoreIsDeletedOnlyOnceItsAnswersAreHandedOver`.

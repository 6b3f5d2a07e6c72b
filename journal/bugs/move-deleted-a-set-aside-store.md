# A move deleted a store that had been set aside

Found by a model that tried to break the fixes.

## How it showed

The only control process had one bad bit, set its store aside, and was moved off that disk. `levee hosts apply` deleted `data.damaged-1` with status 0, and with it the only copy of a kept answer.

## Cause

The hand-over looked only at `data`, and all the rest of the folder was deleted.

## Fix

No folder with such a store is deleted, whatever its role. For a control process the hand-over fails, so the command exits with 3 before the machine is removed, and names the store. A storage node's is named too, with status 3 if its machine stays on the list.

Handing over what can be read of it would not do, since nothing says what the damage hides. The cost is that an operator must salvage and delete it to end the change.

## Test

`TestAStoreThatWasSetAsideIsNotDiscarded` and `TestAnOldControlStoreIsDeletedOnlyOnceItsAnswersAreHandedOver`.

# L8: lowering the replicas discarded the only copies of an action

## How it showed

With a subregion's holders out, a retirement was confirmed on replicas 1 and 2. `levee grow --replicas 1` deleted both stores, and ended with status 0.

## Cause

The command asked only whether the replicas that stay were ready.

## Fix

- Every control process must say that all holders have its office logs to their present ends, and that every subregion has all its copies. That is asked before the change, and again before any folder is deleted.
- One replica that is being removed may be silent, so that a dead machine can go: what it confirmed is on a second disk. That disk may have been lost since, so the silent one's folder is never deleted.
- From the claim on, two replicas that are both to go confirm nothing between them. Otherwise a record could slip in after the check.

The simulator's operator waits for the same.

## Cost

The replicas cannot be lowered while any storage node is down or catching up. If the command dies after its claim, the replicas that it meant to remove need another disk to confirm an action, until the next change of the plan.

## Tests

`TestAReplicaStaysUntilStorageHasItsRecordsAndCanThenBeRekeyed`, on real processes, `TestReplicasThatAreBeingRemovedConfirmNothingBetweenThem` and `TestOnlyAReplicaThatTookPartLosesItsStore`.

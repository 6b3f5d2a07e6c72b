# N10: a removed replica kept an operator's rights

## How it showed

After `levee grow --replicas`, the removed process's certificate still opened every path of the API, through any rotation. `levee rekey` refused to touch it.

## Cause

A peer's token was checked for its generation, and not against the plan.

## Fix

A token of a process that the latest amendments have removed is refused, also by a process that has yet to reopen. A number that the plan has never had is let in, since an added replica may bring the news of itself.

A removed replica can be rekeyed. That replaces the built-in tokens and the peers' tokens, which its machine has seen. It writes no keys, and does not list a removed machine again.

## Cost

None.

## Tests

`TestAReplicasPassEndsWithItsRemoval`, `TestRekeyingARemovedReplicaBringsNoMachineBack`, and the end of `TestAReplicaStaysUntilStorageHasItsRecordsAndCanThenBeRekeyed`.

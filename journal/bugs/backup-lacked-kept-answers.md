# A backup lacked kept answers, and exited with 0

Found by a model that tested the operator's tools.

## How it showed

Control 0 had been down while answers were kept. A backup just after its return took its store, without 604 of 1,500 answers. With control 1 down it lacked them all. It said nothing either time.

## Cause

The process gave its comparison with the others 4 s, and never asked how that had ended.

## Fix

Once it has read the office logs, the process looks up every answer that an action or a summary names. It asks all other processes for those that it lacks, and waits for any that is being taken. If one is still lacking and some process has not answered, the store is unsure. The command then tries the next replica, and exits with 3 if that is no better. An answer that every process says it lacks is lost already, and does not spoil each later backup.

## Cost

A backup reads the head of each answer that the operator log names. It exits with 3 in more cases while a control process is out.

## Tests

`TestAStoreIsWholeForABackupOnlyWithEveryAnswerThatAnotherMayHave`, `TestABackupWaitsForAnAnswerThatAnotherIsTakingAndNotForALostOne` and `TestAnAnswerThatOnlyAStoppedReplicaHasIsMissedByABackupAndCanBeSalvaged`.

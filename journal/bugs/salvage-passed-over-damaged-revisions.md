# `levee salvage` passed over damaged revisions

Found by a model that tried to break the fixes, by reading.

## How it showed

With a damaged `revisions.json`, the command wrote no revisions and exited with 0. A revocation that only this disk knew would be missing without a word.

## Cause

It used the reader meant for a running process, which learns lost revisions again from its peers.

## Fix

It checks that the file parses and, if the folder has its keys, that each revision is genuine. Otherwise it exits with 3. It also finds the keys and revisions of a store that was set aside on a disk of its own, which lies one folder deeper.

## Test

`TestAnAnswerThatOnlyAStoppedReplicaHasIsMissedByABackupAndCanBeSalvaged`.

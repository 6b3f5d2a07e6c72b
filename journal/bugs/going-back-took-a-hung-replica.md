# Going back from an upgrade restored a hung replica's store

Found by a model that tested the operator's tools.

## How it showed

Control 0 hung before an upgrade. `levee restore DIR/before-upgrade` said "as of" the upgrade and exited with 0. It lacked 266 of 416 readings and a confirmed note, which control 1's store in the same copy had. Another such model lost days of sealed history in the same way, to a replica that was still filling a new disk.

## Cause

The upgrade marked a store as caught up if its process had ever been ready. The restore took the first store so marked, and dated it by the upgrade.

## Fix

The restore goes by what the stores hold, since the old release writes the marks. A shard starts from the store with the most batches. It then gets the batches and segments of its other replicas, and the kept answers and revisions of every control process. Choosing one store would not do: two replicas that were cut apart each have something.

The result is then held against the time of the upgrade. The command exits with 3, and says what may be missing, in these cases:

- A subregion has no reading from the last period, or its logs cannot be joined.
- A log names a segment that no copy has, and its originals may be gone.
- A replica's copy was not named, and the shard's newest reading is over 5 s old. Even if it is not, that reading gives the date.
- A control process's copy was not named, and some kept answer is only a summary.

To demand every replica's copy would have been simpler, but a control site may be what the upgrade has lost.

## Cost

A restore reads every named control store. It exits with 3 if a subregion was out at the upgrade, as a backup would have. No format has changed.

## Tests

`TestGoingBackRestoresAllThatAnyReplicaHad` and `TestGoingBackSaysWhatTheCopiesMayLack`.

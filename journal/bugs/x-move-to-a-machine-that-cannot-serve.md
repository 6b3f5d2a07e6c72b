# `hosts apply` succeeded though the moved nodes could not serve

**How it showed.** A model tester who checked the promises moved two storage nodes to a machine that did not reach the radio. The command exited with 0 and deleted the old stores, and both subregions stayed `unavailable`.
With no fault, the recorder's drill `practice` once saw the nodes `impaired` for a second after the exit.

**Cause.** The command counted copies, and never looked at a node's state.

**Fix.** Each subregion that was `up` before a move or a change of address disturbed it must be `up` again, before the next round and before anything is deleted. That covers moves of radio, sensors and control processes too.
After 30 s the command exits with 3. The subregions are listed in `disturbed.json`, since the next run would find them not up to begin with. One that a pending move may repair is not waited for, so the earlier list can be applied again.

**Cost.** A change that moves anything but storage, or gives a machine a new address, takes up to 4 s longer, since a cut from the radio shows only then. A subregion that fails for another reason during a change holds it up, until `--ignore-down`.

**Test.** `TestAMoveIsNotDoneUntilItsSubregionIsUpAgain`.

## It went on regardless

**How it showed.** A model tester of the fixes replaced all three storage machines with ones that did not reach the radio. Every round was made, and 6 of 6 subregions became `unavailable`.
Given again from another copy of the authority's directory, the command exited with 0 and deleted the old stores. And reading the fix showed that `--force`, which the message advised, also turned off the guard against losing the only copy.

**Cause.** A subregion was excused while any of its holders had yet to move, which holds for every node just moved. What was up was remembered in one directory alone.

**Fix.** A pending move excuses only its own subregions, for storage and sensors. It excuses all that need it only if the unfinished change has disturbed that process already, or it is not storage and its machine is silent.
The record is also kept on each machine that takes calls, and a change begins by reading theirs. `--ignore-down` skips the wait, and `--force` no longer does.

**Cost.** Supervisors take `GET` and `PUT /disturbed`, once more for each round. One of an earlier release keeps no record. A machine that was away when a change ended keeps its record, so the next change waits for those subregions too.
To mend a cut by moving the radio, after storage has moved, takes `--ignore-down`.

**Test.** `TestAChangeStopsAtTheFirstNodesThatCannotServeWhoeverGivesItAgain`.

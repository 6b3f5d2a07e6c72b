# `hosts apply` succeeded though the moved nodes could not serve

**How it showed.** A model tester who checked the promises moved two storage nodes to a machine that did not reach the radio. The command exited with 0 and deleted the old stores, and both subregions stayed `unavailable`.
With no fault, the recorder's drill `practice` once saw the nodes `impaired` for a second after the exit.

**Cause.** The command counted copies, and never looked at a node's state.

**Fix.** Each subregion that was `up` before a move or a change of address disturbed it must be `up` again, before the next round and before anything is deleted. That covers moves of radio, sensors and control processes too.
After 30 s the command exits with 3. The subregions are listed in `hosts/.apply/disturbed.json`, since the next run would find them not up to begin with. One that a pending move may repair is not waited for, so the earlier list can be applied again.

**Cost.** A change that moves anything but storage, or gives a machine a new address, takes up to 4 s longer, since a cut from the radio shows only then. A subregion that fails for another reason during a change holds it up, until `--force`.

**Test.** `TestAMoveIsNotDoneUntilItsSubregionIsUpAgain`.

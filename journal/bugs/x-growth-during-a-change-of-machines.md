# `grow` and `hosts apply` at once left a node on a removed machine

**How it showed.** A model tester of the operator's tools gave both at once, from two copies of the authority. Both exited with 0, and an added storage node was seated on the machine that the other had removed. Two replicas could also end on one machine.

**Cause.** Each chose seats from its own view. Only changes of the plan take turns.

**Fix.** Each publishes its change, learns the network's, and then checks that every added process is on a machine that stays, apart from its neighbours. The one that finds otherwise exits with 3, and `hosts apply` then removes nothing more. Applying the list again moves the process.

**Not done.** Having `hosts apply` take turns would need every control process, and it must work when they are the ones that are lost.

**Cost.** One more exchange of revisions in `hosts apply`. Two processes that are given one port are not looked for: `grow` finds that only as a control process that does not get ready.

**Tests.** `TestNoMachineIsRemovedUnderAProcessThatHasJustBeenAdded` and `TestGrowthIsNotDoneWhileAnAddedProcessHasNoFitMachine`.

## The added replica stayed down

**How it showed.** A model tester of the fixes gave `grow --replicas 3` and `hosts apply` at once, and then did as the messages said. `hosts apply` exited with 0, and the added replica never started.

**Cause.** It had once found its port taken, and the supervisor did not try again when the other process had left.

**Fix.** Each time that a supervisor has obeyed a share, it starts again any process that failed for a taken port.

**Cost.** None measured.

**Test.** `TestApplyStartsAProcessWhosePortWasTaken`.

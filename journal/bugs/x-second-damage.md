# A store that was damaged twice stayed down

**How it showed.** In the drill `damage`, a replica whose store was damaged again within ten minutes stayed down until an operator restarted it. The model tester who checked the promises found it, on real processes.

**Cause.** The supervisor allowed one rebuild in ten minutes, to spare a failing disk, and never came back to one that it had refused.

**Fix.** It allows three at once, and then waits its turn for each.

**Cost.** A failing disk can have three stores set aside sooner.

**Tests.** `TestAStoreThatIsDamagedAgainIsRebuiltAgain`, on real processes, and `TestARebuildThatMustWaitIsNotForgotten`.

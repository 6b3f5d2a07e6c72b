# T1: `hosts apply` ended before the moved node had its copies

**How it showed.** `TestMachinesChangeUnderLoad` failed now and then on a busy machine. The command had exited with 0 while the moved node was `catching-up`, with two copies.

**Causes.** There were three ways to a false count. One is [L2](l02-copies-counted-too-soon.md). Just after a cut-over, a replica may also still describe the old process, with its three copies. And the command asked one replica, at random, so the next request could go to one that had not yet compared the new process.

**Fix.** The command notes the incarnations that it replaces, and waits until every replica that is ready counts all copies for another. If none is ready, those that answer stand.

**Cost.** A move may take a second longer.

**Test.** `TestAMoveIsDoneOnlyOnceEveryReplicaCountsTheNewProcess`. The test of real processes is unchanged.

That test fails too seldom to show much: on a loaded machine it passed 15 runs of 15 before the fix, and 25 of 25 after. A trial copy that asked both replicas for 4 s after each command failed 5 runs of 8 before, and none of 8 after.

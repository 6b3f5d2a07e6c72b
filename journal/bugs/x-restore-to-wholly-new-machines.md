# A restored network could not be brought up on wholly new machines

**How it showed.** `hosts apply --force` exited with 3 twice, blaming the machines' links, and then waited without end for a node that it had not moved. A model tester of the operator's tools found it, on real processes.

**Cause.** Control processes move before storage, yet each had to be ready and reached by most nodes before the next move. And all nodes that no replica has heard have one name for their incarnation, so each passed for the one that had been replaced.

**Fix.** While nodes have yet to come off lost machines, a moved process need only answer and have its links to the nodes that run. Readiness and copies are awaited at the end, before any store is deleted. Lost nodes move before those that work. An incarnation is compared only with its own node's.
A wait that copying cannot end now has a limit of a minute, and names its cause: a replica that does not answer or lacks most nodes, or a holder that is down.

**Cost.** A holder that is down for over a minute needs the command given again.

**Tests.** `TestARestoreOntoWhollyNewMachinesEndsAtTheFirstTry`, `TestAMoveIsDoneOnlyOnceEveryReplicaCountsTheNewProcess`.

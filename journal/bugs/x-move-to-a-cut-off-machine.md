# A move to a machine that was cut off never ended, and could not be undone

**How it showed.** A firewall kept a new storage machine from the control machines. `hosts apply` waited without end and named the wrong node, and so did applying the earlier list.
With two control machines that storage could not reach, both replicas were moved and the whole levee was `unavailable`. A model tester of the operator's tools found it, on real processes.

**Cause.** The wait for copies had no limit. Before a move it also waited for the neighbours' copies, which count the very node that was to go back. And a replica that answered through its twin passed for one that worked.

**Fix.** A moved process has a minute to reach, or be reached by, the others. The command then names it and exits with 3. A process that is out already is moved without waiting for its neighbours. A status says `linkless` if most nodes have no link to that process. [Every link](x-move-loses-a-link.md) is now checked.

**Cost.** A node that takes over a minute to open its store needs the command given again.

**Test.** `TestAMoveToAMachineThatIsCutOffEndsAndCanBeUndone`. The control machines' case was run on real processes only, since it takes a firewall.

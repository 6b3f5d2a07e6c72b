# A replica was moved to a machine that part of storage could not reach

**How it showed.** A firewall kept two of four nodes from the new control machine. `hosts apply` exited with 0, and their subregions were `unavailable` once the twin died. A model tester of the operator's tools found it, on real processes.

**Cause.** The command asked only whether most nodes had a link. By the code, it also checked nothing when it was given again after a move off a lost machine, and let a moved node reach only one replica.

**Fix.** A status lists the nodes that are `unlinked`. A disturbed process must have each link but those that were missing before, which the change records with what it has disturbed. A node that is down on a silent machine is not waited for. The change ends by checking all that it has disturbed. A replica that says it is catching up is waited for; it used to count as silent after a minute.

**Cost.** A node that fails during a replica's move, on a machine that still answers, stops the change until it is back or `--ignore-down` is given. The status and `disturbed.json` each gain a field.

**Test.** `TestAMovedReplicaMustBeReachedByEveryNodeThatReachedTheOldOne`. A link that is missing to one replica alone takes a firewall, and was run on real processes only.

# An older copy of the authority listed too few nodes

**How it showed.** A model tester of the operator's tools suspected it. After `grow` from another copy, `levee hosts` showed node 1 on a machine that ran 1 and 4. The runbook for a capture rekeys what that list shows, so the thief would have kept node 4.

**Cause.** The command read only the directory.

**Fix.** It first learns the network's revisions, as every change does. If it cannot, it lists what it has and warns.

**Cost.** `levee hosts` now calls the control center, and brings the directory up to date.

**A second lead** from that tester: on many machines, `levee rekey control` of every replica exits with 1. That is right, since no process is left whose confirmation can be trusted. But the advice, to publish, could never work by itself.
It now says to start a new share, which brings the change in. On one machine the command always succeeded.

**Test.** `TestAnOlderCopyOfTheAuthorityLocksOutAllThatAMachineRuns`.

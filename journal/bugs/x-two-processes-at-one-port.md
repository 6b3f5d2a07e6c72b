# Two processes could be given one port

**How it showed.** A model tester of the operator's tools gave `grow --replicas 3` while `hosts apply` moved a control process. One control process then did not start.

**Cause.** Each command took the lowest port that it knew to be free. [The check of seats](x-growth-during-a-change-of-machines.md) looked only at machines, and `hosts apply` could change a port only by a move to another machine.

**Fix.** Both commands report two processes at one port, with status 3. `hosts apply` gives one of them another port on the same machine, and leaves its store where it is.

**Test.** `TestTwoProcessesAtOnePortAreReportedAndParted`. On real processes the clash was made by a build that always chose the first port, not by the race. One `hosts apply` then brought 4 of 6 control processes to 6 of 6.

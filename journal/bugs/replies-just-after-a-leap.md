# Some replies go by a clock that has just leapt

**Found by** the drills `suspended` and `tallies`, once each, with seed 1.

**How it shows.** A process woke with its clock 100 s slow. About 0.1 s later it gave `/readyz` a 200, and a fair query a 400 for beginning in the future. From 0.2 s on it gave 503. That breaks P41.
On starved cores, a list of the last minute's actions was empty just after a leap of 100 s ahead. It had `Levee-Degraded`. That breaks P27.

**Cause.** Not traced. No fix has been tried, and there is no test.

# A survivor had "all its copies" while it alone had the last readings

**How it showed.** A survivor of a lost network was up with three copies 2 s after it had joined, and was switched off as the runbook says. 431 of 1,880 acknowledged readings never came back: all that the lost network had not sealed. A model tester of the operator's tools found it, on real processes.

**Cause.** What the lost network's horizons had cut fits no log, and the node logs it again at a rationed pace. The control center counted copies only of what was in logs, and only of segments that its own horizons rest on.

**Fix.** A node says in each reply whether it still has such batches, and does not count as a copy until 8 s after the last has gone. Copies also need every segment that was made before the restore.

**Cost.** One more first byte for a probe's reply. The three subregions that a survivor holds show a copy too few until it has finished, and up to half a minute more, so `levee hosts apply` waits for that too. Answers are not affected.

**Test.** `TestASurvivorMayBeSwitchedOffOnceItsNodeHasAllItsCopies`.

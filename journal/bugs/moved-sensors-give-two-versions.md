# A move made honest sensors give two versions

**Found by** a model that tested the operator's tools.

**How it showed.** `levee hosts apply` moved a sensors process, and a `misbehaviour` alarm then listed honest sensors as proven. Before the move, either the levee had grown during a flood that `crosses` it, or a replayed logger file had been replaced by a longer one.

**Cause.** A move starts the new process before it stops the old one, so both take the slots in between. That is harmless while they compute the same values. But the new one worked out the front's speed from the grown levee, and read the file anew.

**Fix.** A front's speed comes from the levee as it began, so growth changes no value. A model that tested that fix found that `every 10 from 5` on four subregions, which stands for the last, moved on when the levee grew. It now stays, and growth adds members only among the new subregions.

**Open.** A file that differs still does it. An upgrade's handover would avoid the overlap, but it works only within one machine, and carrying it across was not tried.

**A failed try.** The old process was stopped first. In one move of 450 sensors with a period of 3 s, nobody was accused, but the 15 s around it had 470 gaps, against 8 in a move that overlaps. Most were slots that neither process took. The sensors would also stay off if the command broke off in between.

**Tests.** `TestGrowthMovesNoPatternThatBeganBeyondTheEnd`, `TestGrowthChangesNoValueOfAFloodThatCrossesTheLevee`, and `TestKnownIssueSensorsThatMoveDisagreeWithThemselvesIfTheirLoggersFileHasGrown`, which shows the two values without processes.

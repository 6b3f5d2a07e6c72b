# The simulator let a growth be taken by the process that it added

**How it showed.** In campaign seed 9800780 an answer about the whole levee had 4 parts for 9 subregions. Every control process had been paused through two growths, and one then started again. The campaign found it.

**Cause.** The simulator was wrong. It starts an added process at once, with the growth on its disk, and counted that as a control process having taken it. `levee grow` is refused while a control process is out, and starts added ones last. The added sensors had no keys, so no reading was missing.

**Fix.** Only a process of the plan before can take a growth. The checker's excuse is otherwise the same, and still ends with the subregion's first reading.

**Test.** `TestAGrowthIsNotTakenByTheProcessThatItAdds`.

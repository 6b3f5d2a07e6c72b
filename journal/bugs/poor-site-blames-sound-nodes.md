# A poor site raised `node-down` about sound nodes, and left its answers unmarked

**Found by** a model that followed up [the run with a million sensors](../million-third.md), with six shards of two subregions on one machine, and cellular links. Each site in turn was 600 ms slower, or had 0.2 Mbit/s, for 15 s.

| How it showed | Cause | Fix |
|---|---|---|
| The poor site raised one alarm about all 12 subregions, in 3 runs of 3 | It held back only once its links were worse by more than chance explains. With two probes a second, and a twin whose words soon stopped, that took longer than the alarm | It also holds back while its twin is late and its own probes take a quarter longer |
| In its first 2 s it gave `unavailable` answers with no mark | The mark waited for the measurement of the links | An answer is marked for 3 s after a node is given up, if a twin that may be better off was late or had just fallen silent then |
| For 1 s after it had mended, "the audit is behind" had no mark | Only a start or a pause counted as an absence | A cut and a poor link count too |

**Failed tries.** I first marked only until the twin counted as late, but most nodes are given up just after that. I first held the alarm back only if the twin's words had stopped, but a slow site raised it too, since its mean still had the good samples of a minute before.

**Cost.** If a node and a replica fail within 3 s of each other, the other's `unavailable` answers are marked for 3 s, and clients try elsewhere in vain.

**Not reproduced.** In none of seven runs did the sound site call a healthy part `unavailable`. That has been seen only on machines that were short of CPU, and is not traced.

**Tests.** `TestANarrowSiteThatHasHadOnlyAPartOfTheOthersMeasurementBlamesNoNode` and `TestANodeThatIsLostTogetherWithTheTwinMayBeTheSitesOwnFault`.

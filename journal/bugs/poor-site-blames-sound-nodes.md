# A poor site raised `node-down` about sound nodes, and left its answers unmarked

**Found by** a model that followed up [the run with a million sensors](../million-third.md), with six shards of two subregions on one machine, and cellular links. Each site in turn was 600 ms slower, or had 0.2 Mbit/s, for 15 s.

| How it showed | Cause | Fix |
|---|---|---|
| The poor site raised one alarm about all 12 subregions, in 3 runs of 3 | It held back only once its links were worse by more than chance explains. With two probes a second, and a twin whose words soon stopped, that took longer than the alarm | It also holds back while its twin is late and its own probes take a quarter longer |
| In its first 2 s it gave `unavailable` answers with no mark | The mark waited for the measurement of the links | An answer is marked for 3 s after a node is given up, if a twin that may be better off was late or had just fallen silent then |
| For 1 s after it had mended, "the audit is behind" had no mark | Only a start or a pause counted as an absence | A cut and a poor link count too |

**Failed tries.** I first marked only until the twin counted as late, but most nodes are given up just after that. I first held the alarm back only if the twin's words had stopped, but a slow site raised it too, since its mean still had the good samples of a minute before.

**Cost.** If a node and a replica fail within 3 s of each other, the other's `unavailable` answers are marked for 3 s, and clients try elsewhere in vain.

**Tests.** `TestANarrowSiteThatHasHadOnlyAPartOfTheOthersMeasurementBlamesNoNode` and `TestANodeThatIsLostTogetherWithTheTwinMayBeTheSitesOwnFault`.

## While the other site is short of CPU

Those seven runs never had the sound site call a healthy part `unavailable`. These did, with `levee bench` on four shared cores: six shards of four subregions, `storm-cellular` links, 40 queries a second, and site 0 slower by 600 ms for 40 to 45 s. Site 1 was `slow` from before until after. One run each:

| Healthy parts `unavailable`, of the whole run | Site 1 runs a tenth of the time | A quarter |
|---|--:|--:|
| Before | 21.8% | 3.2% |
| A follower adds its leader's grace | 7.2% | 0.6% |
| … also when it leaves that leader | 3.2% | 1.5% |

**Cause.** The starved site gave up no node, since it grants itself a grace. But the poor site follows it, and granted none, so it gave nodes up all the time. When it mended and turned to its own links, its queries' time was already spent, and it gave them up untried.
Any process then passed those parts on, whenever the shard's starved replica was too slow or refused, and with no mark.

**Fix.** A leader's word carries its grace, which its followers add to their waits. A marked reply that stands because the other replica was overloaded marks the answer.
Two runs with every control process on one busy core showed another fault. A shard that read a query 3 s late blamed the sender's clock, for 14 and 17% of the `unavailable` parts. The caller now takes that for a time-out.

**Cost.** Behind a starved leader a query waits up to 4 s longer, and a dead node shows that much later at the follower. In the first column 55 of 4,065 queries were refused, where 1 had been.

**What is left** is mostly the poor site's first seconds, while the starved one is too slow to stand in.

**Not reproduced.** No run had a `node-down` alarm about a sound node, but for a poor site that said that it might be cut off itself. That includes starved storage nodes, and a narrow site that mended inside a crowd.
Nor did a replica that woke from nine pauses of 0.7 to 25 s call a node down, to eight clients that asked it throughout.

**Tests.** `TestAPoorSiteGivesNoNodeUpForItsLeadersWantOfCPU`, `TestADegradedReplySaysWhetherAnotherServerMayHaveABetterOne`, `TestAQueryThatAnOverloadedShardReadsLateIsRefusedAndBlamesNoClock`.

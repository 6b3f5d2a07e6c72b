# A short attack goes unnoticed on a longer levee

**How it showed.** In [the run of a million sensors](../million-third.md), 242 of 500 masking attacks alarmed, against 19 of 20 with 40,000.

**Cause, in part.** One false alarm a day is allowed for the whole network. With 25 times the subregions, an alarm needs 3.2 nats more. An attack that ends before it has given those is missed. The test shows that with the same drops on both levees.
That run's machines were also overloaded, and losses around a node's trouble are no evidence. Which cause counted more is still not known, and one machine cannot repeat the run.

**Open.** An allowance for each shard would end the first cause, and allow 25 false accusations a day. That is the same trade made the other way, so it was not built.

**Test.** `TestKnownIssueAShortAttackGoesUnnoticedOnALongerLevee`.

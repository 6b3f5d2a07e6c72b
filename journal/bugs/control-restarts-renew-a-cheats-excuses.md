# Control restarts renewed a captured primary's excuses

**How it showed.** Two earlier fixes kept their evidence in memory, and said so. A model that read the journal listed both.
With a control restart between the spells, 60 drops around [feigned trouble](x-feigned-restarts-mute-the-detector.md) went unnoticed. With one every three minutes, a primary that [refused every alarming reading](x-refusals-renew-their-excuse.md) was not named in 15.

**Cause.** The comparison that passes over no trouble, and the count of readings that a primary lacks, began again at each start.

**Fix.** Both are saved with the detector's other evidence, under two new keys that older releases ignore.

**Cost.** That record, which is written every 20 s for each subregion, holds three comparisons where it held two.

**Tests.** `TestDropsAroundFeignedTroubleAddUpAcrossControlRestarts`, `TestControlRestartsDoNotKeepARefusersExcuseAlive`.

**Still open.** No new rule was tried for either of these. The earlier files say why stricter ones accuse honest nodes.

- A primary that drops only around feigned trouble gets `node-down`, and is never named: `TestKnownIssueAPrimaryThatDropsOnlyAroundFeignedTroubleIsNeverNamed`.
- One that also leaves an ordinary reading behind every few minutes keeps the excuse of a slow link, so only sensors' notes or the other tests can name it: `TestKnownIssueARefuserThatLeavesAnOrdinaryReadingBehindKeepsItsExcuse`.

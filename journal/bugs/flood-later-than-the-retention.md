# A flood that came later than the retention was never told

**Found by** a model that tested the core.

**How it showed.** With `retention: 3m`, a subregion was stranded for 325 s, through a flood. Its sensors came back, and no danger was raised. And a rule whose `over` was longer than the retention never saw its whole window.

**Cause.** The ledger dropped a reading from before its floor, and with it the periods that were waiting to be judged.

**Fix.** Both go to a queue that is saved with the ledger. The monitor tries the rules of their time on them, and remembers them for the rest of their windows. The readings that came in time are gone, so a window is filled up with calm ones. Otherwise one stray sensor would meet any share.
One check refuses a window that is longer than the retention: in `levee rules apply`, in `levee settings set` against the rules in force, and in a new network's scenario with its `changes`. A network that exists is [spared it](new-checks-shut-out-an-old-network.md).

**What failed.** Holding the ledger's floor behind the longest window fixed those too. But it kept readings beyond a retention of one minute, and two tests of proofs after expiry failed, so it was undone.

**A restart lost some.** A model that read the promises showed that what was remembered was only in memory, so a flood that came on both sides of a restart met no rule. The queue had a hole too: expiry deleted pages at once, and their readings reached the disk only with the next checkpoint.
The ledger now holds both under the key `Late/`, and writes that before it deletes the pages.

**Not chosen.** To hold expiry back while sensors are silent would have let one dead cluster fill the disks.

**Cost.** For a subregion with such a backlog a control process queues up to 200,000 readings and remembers about 100,000, for a day after the last. It writes them all again with each checkpoint in which they have changed.

**Limits.** A window whose first part was judged, and expired, before the rest came is judged in two parts. To join them, a process would have to keep readings beyond the retention wherever a sensor is silent. Bands that come so late are not judged, only their readings.

**Open.** The default rules are exempt, since refusing them would forbid any retention under two minutes, and their windows grow as sensors are retired. A network that an earlier release made keeps its rule. Rules and the retention have different signers, so two operators who change them at the same moment can both pass.

**Tests.** `TestReadingsThatExpireUnjudgedStillAlarm`, `TestAFloodThatComesLaterThanTheRetentionIsTold`, `TestAWindowThatIsLongerThanTheRetentionIsRefused`, `TestARuleLongerThanTheRetentionStopsOnlyANewNetwork`, `TestTheRetentionCannotFallBelowTheWindowOfARuleInForce`, `TestKnownIssueAnEarlierReleasesRuleSeesNoMoreThanTheRetention`.

A window that is judged in two parts can miss its rule: `TestKnownIssueAFloodIsMissedIfPartOfItExpiresBeforeTheRestComes`.

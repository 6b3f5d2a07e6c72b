# N6: a backup kept its neighbours `unavailable` without end

**How it showed.** Both neighbours of a captured node were `unavailable` for as long as it liked, against the 12 s an hour that is promised.

**Cause.** A page of made-up tips counted as a delivery. Time in the queue for a long fetch did not count as a stall, and a node can keep its own link busy.

**Fix.** Only a new batch or horizon is a delivery. Waiting behind the node's own fetch is excused only until a turn has brought nothing. A claim that is withdrawn before each heartbeat, when stalls were counted, is now counted as it ends.

That alone would have let a captured primary use up an honest backup's 12 s, by keeping it listing. So no time counts while the log moves on more than two chains or on a forked one, and the patience grows by 2 s for each 1,024 tips.

**Cost.** A lying backup is believed for 12 s longer just after the process has caught up on several chains.

**Tests.** `TestPagesOfTipsAreNoDelivery`, `TestANodesOwnBusyLinkExcusesNoStall`, `TestAClaimThatIsWithdrawnBeforeEachHeartbeatIsCountedToo` and `TestTimeDoesNotCountAgainstABackupWhileItsPrimaryStirsTheLog`.

## Four more ways, found by an independent try

**How they showed.** A liar still held a neighbour up for nearly all of two minutes. It lagged for good in one log, and withdrew its claim to the other for each heartbeat. Or it withdrew the claim whenever its turn came, so that no turn was fruitless.
Or the other backup kept the chain busy for it. Hanging up after each claim gave it 27 s, and a process that had just started on several chains believed it for 22 s.

**Cause.** Stalls were sampled once a heartbeat, and a wait in the queue was an excuse. The liar chooses both.

**Fix.** `reckon` starts and stops the count at every event that can change it. A backup that alone holds its subregion up is asked out of turn, so there is no wait to excuse. No time counts while the other backup delivers, since the two may be sending the same batches. What a process reads as it starts is no stirring.

**Cost.** Both backups may be asked for the same portion, and a link may carry two long fetches at once.

**What stays beyond 12 s, and why.** In each of these an honest backup under a captured primary sends the same messages as a liar, until its time would be up. Cutting it short there would allow a wrong `complete`.
- Logs of over 1,024 tips. A page takes 2 s on the slowest link, and a primary can make any number of tips.
- One listing for each three changes of chain, or write to a forked one, that the backup has yet to copy. That many can make its reply too short to name them. This replaces the 12 s after each stir, which was too long for an honest primary, and too short for a captured one:
  a backup that took a minute to copy 600 chains was disbelieved for 36 s.
- Once, a log that grows by a portion in 20 s: see [the outrun backup](x-primary-outruns-its-backup.md).

**Test.** `TestNoTimingGivesALyingBackupMoreThanItsPatience` holds each way to 12 s, and to no less than 11. `TestABackupIsBelievedWhileItListsChainsThatItsPrimaryMovedLongBefore` and `TestTwoNewChainsGiveALyingBackupNoMoreTime` cover the listings.
`TestKnownIssueALyingBackupIsBelievedForLongerInThreeStates` shows 16, 18 and 15.5 s in those three states, and holds each to the manual's table.

# N6: a backup kept its neighbours `unavailable` without end

**How it showed.** Both neighbours of a captured node were `unavailable` for as long as it liked, against the 12 s an hour that is promised.

**Cause.** A page of made-up tips counted as a delivery. Time in the queue for a long fetch did not count as a stall, and a node can keep its own link busy.

**Fix.** Only a new batch or horizon is a delivery. Waiting behind the node's own fetch is excused only until a turn has brought nothing. A claim that is withdrawn before each heartbeat, when stalls were counted, is now counted as it ends.

That alone would have let a captured primary use up an honest backup's 12 s, by keeping it listing. So no time counts while the log moves on more than two chains or on a forked one, and the patience grows by 2 s for each 1,024 tips.

**Cost.** A lying backup is believed for 12 s longer just after the process has caught up on several chains.

**Tests.** `TestPagesOfTipsAreNoDelivery`, `TestANodesOwnBusyLinkExcusesNoStall`, `TestAClaimThatIsWithdrawnBeforeEachHeartbeatIsCountedToo` and `TestTimeDoesNotCountAgainstABackupWhileItsPrimaryStirsTheLog`.

# Four campaign seeds that missed a record or an alarm

**How it showed.** A campaign of 4,000 fresh seeds found them. One was the system's fault, and three were the campaign's.

| Seed | Broken rule | Cause | Fix |
|---|---|---|---|
| 9301048 | Alarms, proofs and operator actions are kept | A control process with a new disk waits 12 s for records that its nodes claim. It counted from its own start, so 3 s had gone before a node replied. It served with no alarms for under 2 s, with both subregions in doubt | The wait counts from the first reply, or from when that was due |
| 9301651 | Confirmed operator actions are kept | The action was kept. The log [dates an order after the one that it countermands](x-orders-logged-out-of-turn.md), and the campaign looked for it under the clock's date | The simulated operator takes the date from the reply, as a client of the API does |
| 9303206 | Confirmed operator actions are kept | Both replicas were cut off 7 ms after an acknowledgement. It was confirmed on their two disks, and both were lost before the cuts healed. That is beyond the promises, but the rule knew only of cuts at the storage nodes | The rule excuses an action if no holder's disk had it when it was confirmed, no replica could then send anything, and each lost its disk before its cut healed |
| 9301974 | An altered segment is reported | The campaign did not sync its alteration, and a restart 28 ms later undid it. There was nothing to report | The alteration is durable at once, on the simulator's memory disk |

**Cost.** If a node claims records and never sends them, a starting process serves up to 11 s later than before. A fetch that takes longer than the wait still leaves it serving lists that [say what they may lack](w02-short-lists-look-whole.md).

**Tests.** In the table's order: `TestTheWaitForNodesToCallDoesNotShortenTheWaitForRecords`, `TestAnOrderIsConfirmedWithItsDateInTheLog`, `TestAnActionMayGoWithReplicasThatLoseTheirDisksBeforeTheirCutsHeal` and `TestMeddlingOutlastsAPowerCut`.

**A second reading** found that the new excuse also covered an action that a holder synced just after it was confirmed. It no longer does.
It also found that the campaign now takes any date that the log gives an order, so a date far ahead would pass that rule. That is still so.

# A confirmed action waited behind a backlog of records, and was lost with two disks

**How it showed.** In campaign seed 65002043, both storage nodes came back after four hours. An acknowledgement was confirmed 42 s later. After another 32 s the only control process and storage 1 lost their stores, and the acknowledgement was gone, though storage 0 had been up throughout.

**Cause.** There were two.

- The operator had repeated an unconfirmed acknowledgement every 5 s, and each try was filed: some 2,600 records in each office log, or 75 s of a 256 kbit/s link. The [limit on repeats](x-repeated-orders-filled-a-link.md) covered only orders, and only those of the last 30 s.
- A holder stores a record only after all the earlier ones of its chain. A confirmation takes one holder, and waits for the others only until the deadline. Any backlog therefore left a new action on two disks for as long as it lasted.

**Fix.** While a holder that is up is catching up, actions go in a new chain, which it stores at once. And while 64 or more actions are pending, the repeat of one of them is refused with 503, unless it would cover something more.

**Cost.** One more chain for each such spell. A holder that pretends to lag gets one for every 17 actions, and one a minute, at most.

**Alarms' own events** at first stayed in one chain, since a peer's audit relied on their order. In a test, a danger that opened 7 s after the holder's return was lost in the same way, and opened again 15 s later.
They now take the new chain too, and an audit names the ends of all its sender's chains. An event begins one only if the holder is over 16 records behind, so that a burst leaves none.

**Limit.** A confirmation still promises two disks, and what is in the backlog itself has only those. Repeats of a note are not limited, but hold up no later record.

The seed later failed for [another reason](wiped-process-ready-too-soon.md).

**Tests.** `TestAnActionReachesAHolderAheadOfItsBacklogOfRecords`, `TestAnAlarmsOwnEventReachesAHolderAheadOfItsBacklogOfRecords`, `TestRepeatsDuringALongOutageLeaveNoBacklogOfRecords`.

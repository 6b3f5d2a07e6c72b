# N9: a captured primary escaped its ration

**How it showed.** One reply to a fetch began 3,002 chains on the other replica and on both backups. A control process that restarted during an attack let in half an hour's junk at once, and a backup on a narrow link was no copy for seven minutes. Each replica beyond two gave a cheat half a ration more.

**Cause.** A leader that took one batch of a reply passed the whole reply on, and its peers ration nothing that a control process brings. A ration also began full at every start. And a debt beyond a minute was forgiven, though a cheat can spend a minute's savings at every replica at once.

**Fix.** A leader passes on only the batches that it holds. A process saves its rations every 8 s, and resumes them with only the time that has passed, or a minute's worth if that is more.
What comes unasked can cause a minute's debt for each other replica.

**Cost.** A control store has one new key, `Rations`. A process that starts with a slow clock reads a primary's backlog no faster than the ration. With more than two replicas, a cheat's debt can outlast it by a minute for each other replica.

**Two more gains** were found by reading that fix. A process with an empty disk started with half an hour's savings, and now starts with a minute's: `TestAnEmptyControlDiskGivesACheatOnlyAMinutesSavings`.
A node near a shard's border also had the other shard's replicas to turn to. Its debt can now be a minute for each other process that follows its log: `TestACheatGainsNoRationAtAShardsBorder`.
The cost is that a process with an empty disk reads what only a primary has no faster than the ration, and that a cheat's debt lasts longer at a border.

**Tests.** `TestALeaderPassesOnOnlyTheBatchesThatItHasLetIn`, `TestACheatGainsNoRationFromMoreReplicas` and `TestARestartAddsToARationOnlyTheTimeThatHasPassed`.

**An independent try** read the relay of replies and the saved rations, and found no further gain. Undoing any of the three fixes fails its test.

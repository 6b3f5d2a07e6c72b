# A failure that returned raised nothing, and a pause undid a clear

**Found by** models that tested the control center and the alarms.

| How it showed | Cause | Fix |
|---|---|---|
| A node died again while the twin that had closed its alarm was dead. No alarm opened | A process raised each trouble once, so that replicas which disagree would not take turns | While a replica is out, what another has ended is raised again. Each further time waits twice as long, up to ten minutes |
| With one cut link among three replicas, the third closed `control-down` for good | The same | One that has been overruled for 20 s raises it under a cause that the third leaves alone |
| A replica that had been paused opened a cleared silence again | It recalled a clear only at its first look, and only of a silence | Whether a trouble is cleared follows from the records. Its end is now recorded after a clear too |
| In a wide outage a repaired node stayed "down", and its next death asked nobody | An isolated process ended nothing | It ends the episodes of a subregion that has been well for 20 s |
| A second damaged store asked nobody | Both were one finding | Each has its own cause, up to eight |

**What failed.** At first any process could record the end of a cleared trouble. The simulator passed, but a real process that woke from its pause did so at once, by its old date and what it knew then. It now needs the same check of its clock as to end an open alarm.
To forget a finding at any other replica's End was rejected: two that disagree would page every five seconds.

**Cost.** Two replicas that are cut from each other, and disagree about a node, open up to 15 alarms in the first hour and six an hour after that. A restart still opens a cleared trouble again, unless it is a silence: to hold the others [muted later failures](clear-muted-a-later-failure.md).

**Tests.** `TestAReplicaRaisesAgainWhatOneThatIsOutHasEnded`, `TestADeadNodeHasAnAlarmThoughAReplicaThatIsGoneClosedItsLast`, `TestACutBetweenTwoOfThreeReplicasKeepsAnAlarm`, `TestAClearHoldsWhereTheTroubleIsKnownToBeTheSame`, `TestAReplicaThatWasPausedUndoesNoClear`, `TestWhatAProcessKnewBeforeATroubleEndsNoClearOfIt`, `TestANodeThatIsRepairedInAWideOutageLeavesItsAlarmUntilItDiesAgain`, `TestEachDamagedStoreAsks`.

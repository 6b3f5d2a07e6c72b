# An alarm that had been announced never ended

**Found by** models that tested the operator's tools and the alarms, and by the drill `contradict` with seed 66977.

| How it showed | Cause | Fix |
|---|---|---|
| A replaced control machine came back, and posted a `node-down` that the network never had | Its peers refuse it, and it took that for a cut | A process posts nothing while another refuses its token and it hears nobody. It needs both, so a captured twin cannot mute one that has anything to tell |
| A removed replica's `clock` alarm stayed open | Only a process itself ended its own troubles | The others end all that is a removed one's |
| After both control disks were wiped, an alarm became part of another with no `merged` | A new disk restated a merge only if the story had one, and only once | It sends `merged` for every id that an inherited alarm includes, also one that turns up later |

The drill's failure rests on timing: a build without the fix passed it once. So its cause is known by reading, and by the test.

**Cost.** After a new disk, the receiver may get a `merged` for an id that it never saw. A replaced machine that reaches the receiver and no control process still cannot know, and posts its isolation.

**Tests.** `TestAProcessThatIsRefusedAndHearsNobodyPostsNothing`, `TestARemovedReplicasAlarmsEnd`, `TestAProcessThatLostItsDiskTakesBackWhatItMayHaveSaid`.

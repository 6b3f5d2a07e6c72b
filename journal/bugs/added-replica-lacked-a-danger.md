# A replica that had just been added lacked a danger alarm

**Found** by the campaign, with seed 72000100. The fault was the simulator's.

**Seen.** The only control process is dead from 27 s on. Three replicas are added at 65 s, and two storage nodes are rekeyed and wiped at about 130 s. At 142 s, control 3 lacks the danger in subregion 1, which had been shown since 4 s.

**Cause.** Nodes learn of added replicas from a control process, and none was alive, so no node called the new ones. The two rekeyed nodes got the plan with their keys, and called. The replicas then served without any holder of that alarm.
They doubted the records of all six subregions, which a real list shows as `unreachable`. The simulator judges a list even so.

A real network cannot be changed like that. With its only control process killed, `levee grow --replicas 4` exits with 1 and adds nothing. The shorter retention, which comes just before the failure, played no part.

**Fix.** The simulator adds replicas only while every shard has one that serves. That is still less than the command demands. To pass over lists that are in doubt would also have mended the seed, but would have checked less.

**Test.** `TestReplicasAreAddedOnlyOnceAControlProcessCanTakeTheChange`.

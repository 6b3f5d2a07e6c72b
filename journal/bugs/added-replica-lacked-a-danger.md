# A replica that had just been added lacked a danger alarm

**Found** by the campaign, with seed 72000100. Release 0.5.0 fails it in the same way.

**Seen.** The only control process is dead from 27 s on. Three replicas are added at 65 s, and two storage nodes are rekeyed and wiped at about 130 s. At 142 s, control 3 lacks the danger in subregion 1, which had been shown since 4 s.

**Open.** The cause is not traced, and may be the checker's. No fix has been tried, and the suite has no test: `levee campaign --seed 72000100 --seeds 1` shows it.

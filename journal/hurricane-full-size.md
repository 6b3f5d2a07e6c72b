# The hurricane at full size

## The problem

[The hurricane](hurricane.md) had run on real processes with at most 30 subregions. These two runs had 200, on 24 or 25 cores of a machine whose load from other work was 100 to 200, with stores in memory.
The first had no priority over that work and the second had, so the difference between them is not the changes' alone.

## The first run collapsed

From minute 4 both control processes took healthy nodes for down, and they had not recovered 14 minutes after the end. They used four cores each even with no load. Up to 5 MB of datagrams lay unread.
No answer was wrongly `complete`, and every flood was alarmed, the slowest after 628 s. 197,935 readings had yet to come in when it was stopped.

| Cause, by `perf` | Share | Change |
|---|---|---|
| The memory limit was a quarter above the live heap, but also counts holes and the runtime's tables. Collections ran back to back, about ten a second | 55 to 85% of a control process | The limit is all that no collection frees, and one and a half times the live heap |
| Silent slots were counted for each standing rule, each second, even where they decided nothing | 17% of the lock | Once a look, and only with a clear view |
| Pages that an outage never wrote were sought on the disk | 11% of a core, mostly under the lock | The list of pages is asked first |
| Each subregion listed its neighbours' silent sensors too | 7% of the lock | Only if its own make no cluster |

Their gains were not measured apart. An outage's answers also became cheaper before the second run.

## The second run

`levee bench hurricane --seed 64002`, at `ee30eef4`. A control process took 0.5 to 2 cores through the outage, and 3.9 in the crowd. Its memory reached 1.8 GB while it read the past.

| Minutes | Time to surface with a link, p99 of the worst minute | Query wait, p99 |
|---|--:|--:|
| 2 to 9: the flood, the tower and the poor site | 1.6 s | 1.6 s |
| 10 to 13: the crowd, and the site's repair and loss | **21.5 s** | **never** |
| 14 to 19: the repair | 1.3 s | 1.0 s |

No answer was wrongly `complete`, all 160 floods were alarmed, and nobody was accused. What missed:

- **The crowd.** A quarter of all the run's queries failed, three quarters of those unsent: the load itself took 7 cores and 15 GB. 10% of healthy parts were `unavailable`, mostly with their logs unread, and that broke the rule that others answer for a poor site 64,587 times.
- **A site that mends as the crowd leaves.** It had four minutes to catch up, gave nodes up 858 times in a minute, and its replica fell behind for ten seconds. In the simulator, where work takes no time, such a return takes 6 s.
- **Six readings of 1,583,524** had not come seven minutes after the end. The three that are named had no receipt, and were of a living sensor behind the dead end node. Its packs can be ten minutes apart, and the roll call stops after three quiet ones. I did not show that they would have come.
- **Five more guards,** among them delivery by the watermark at 94.3%. Inside the outage, time to surface was 77 s at the median.
- **Drowned sensors** outside the outage were alarmed after four minutes, and 30 of 142 asks were needless.

Just after the crowd the lock was held 54% of the time. Two of its users were then cut, and have not been run at this size: each `unavailable` answer had all nodes' states made anew if they were 20 ms old, which was 7%, and a late look took the lock for each window.
Carried digests are still a fifth of a control process in the crowd.

## Wrong guesses

- I expected the crowd to need 15 to 25 cores of control. Nobody knows yet, since the load gave out first.

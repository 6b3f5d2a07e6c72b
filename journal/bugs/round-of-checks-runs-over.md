# The round of checks ran over while a backlog was sealed

**What went wrong.** An altered copy should be found within twice `seal_after`. The round was paced to take exactly that long, for the copies that there were at each moment.
It goes back in time, and a backlog's segments are old, so they kept arriving ahead of it. A copy that was altered 1 s after its check was found after 255 s, not within 240 s.

**How it was found.** `levee campaign --seed 64111 --seeds 1 --outage 1h`. The wrong guess was the catalog's move to the disk, since the seed had passed before that.

**The fix.** The round is paced for half as many copies again as there are. With 3,600 or more, the pace is as before. A third was tried too: it met the bound, but put a copy's turn too early for `TestACopyKeepsItsTurnInTheRoundThroughACutOrAChangeOfLeader` to place its fault. Sealing that multiplies the copies within one round can still use up that room.

**Test.** `TestTheRoundEndsInTimeWhileABacklogAddsToIt`.

# What the surge's lost shard and starved host showed

[The surge at full size](surge-again.md) left three findings untraced. Each zone's own result was enough to place them.

## Losses that were called `undetermined`

The guard allows 10%, and the run had 22%. Of those 8,269 listings, 7,934 were in the lost shard's zone, and the other 24 zones had 1.1%.

**They were not losses.** A standby skips to a batch from about eleven minutes ago. The first reports that it reads witness readings whose rows are in the last batches that it skipped. It had the digest and no row, so it listed a gap. It rightly sends no challenge about a time that it has not read, so the cause was `undetermined`. Only windows of over ten minutes reached those gaps, and their parts were `unavailable`.

`levee sim surge --subregions 16 --set shard_size=4 --set surge.flooded=1 --set surge.viewers=0 --set 'attackers=[]' --set queries.center.wide_streams=0 --seed 30305 --for 8m` shows it in two minutes:

| | Natural losses called `undetermined` | Gaps whose reading had arrived |
|---|--:|--:|
| Before | 145 of 146 | 199 of 109,970 |
| A standby lists no witnessed gap at a time that it has skipped | None | 0 of 109,458 |

| Rejected | Why |
|---|---|
| List them as `pending` | A pending entry is never older than `lag`. These readings are only unread, like the rows beside them |
| Do the same wherever sealed history is unread | That time is one span over several subregions, so a replica would drop true gaps that it has shown. A standby has shown none. The edge of a replica's unread segments may therefore still have such gaps, in windows of hours. That was not tried |
| Leave `unavailable` parts out of the guard | The gaps were false, and a map showed them |

The cost is that a reading which really was lost at a skipped time is not listed until that time has been read.

## A busy standby put off its history

The run on cellular links had 93 of 93. Its seed, in virtual time and without the crowd and the streams, had 1,069 of the same false gaps. But the standby had read everything after 101 s, within the three minutes that are excused, and the guard held. So on real processes it must have taken longer. That run's logs are gone.

A standby read history only while its deadlines had no slack at all. Any message that has waited for a microsecond gives some, which takes seconds to fade. On real processes, a standby of only five subregions had slack at 62% of its beats, with a median of 10 µs. One of 200 may never be without, though I did not measure one. The simulator's processes take no time, unless a fault slows them.

It now waits only while it is short of CPU, by the same test that the process uses elsewhere. That was so at 2% of those beats. The five subregions were whole 96 s after the waking, of which 90 are the wait by design.

## The center's 84 s

That was sampling. The checker timed a takeover by answers with rows, and the center asks for one a minute. One went about 20 s after the loss, and the next 80 s after it and took 4 s. All 200 subregions had that same figure. The center's streams, through the same gateways, had all 24,898 alarming readings of the first minute within 28 s.

The center's overviews of nine minutes or more now count too. It asks for one that a standby can answer every few seconds, so the figure is still a little high.

The cellular run counted no alarming reading in its lost shard for another reason than I had guessed. The shard was flooded. But the figure needs the stream to last 50 s beyond the three minutes, and so a height of at least 11 minutes.

## The lost shard, on real processes

`levee bench surge --subregions 20 --set shard_size=5`, once each on three cores, with stores in memory. Four of the lost shard's five subregions were in the surge, and the fifth began to flood at the loss. Times are from the loss, or from the reading.

| | LAN | `cellular` |
|---|--:|--:|
| Seed; height | 50503; 4m30s | 50517; 12m |
| The target | 60 s | 3 min |
| The new flood's alarm | 12 s | 16 s |
| Ten minutes vouched for, in all five | 11.8 s | 16.5 s |
| Alarming readings until the takeover was due, all of which came by stream; the last | 741; 11.7 s | 2,334; 16.1 s |
| Breaks in nine streams; the longest wait for a label | 17; 0.9 s | 0; 1.7 s |

Both runs were valid, broke no promise and held every guard. As in any surge, the water had ebbed and returned just before the loss. Each break was a stream leaving a server that could not reach another shard.
The cellular run was built before the day's changes to streams, and with a log line for the slack.

A shard of 200 has been timed only in the run at full size.

**Still missed:** windows of over ten minutes are `unavailable` until the history is read, which begins 90 s after the waking. On a LAN only 60 s are excused. In the simulation above, where the lost shard is a quarter of all queries, that made 0.13% of healthy parts `unavailable`, against a bound of 0.1%. A shorter wait would read history after every long pause of the replicas, and I left it.

## Whom to blame for a poor site

Two rules say that one poor control site makes no healthy part `unavailable`, and raises no `node-down` alarm. They took a site for poor everywhere if one of its processes was slow. Two were, of 75. A host that starved a storage machine then broke the rules 508,000 times, mostly in shards that had no slow process.

The site is no longer blamed if both of these hold:

- the alarm, or the part's reason, is the shard's own finding about a storage node;
- no poor process serves that shard, or has a link with one that does.

Such a finding has passed through no poor process. Any other reason, such as a shard that did not reply, may be a far process's doing, and is blamed as before. So is everything in the shards beside a poor process, where a starved host can still break the rules.
The parts count against the guard on `unavailable` as before, and the alarms are counted and printed. A second reader asked for that count, since no other rule is about a false `node-down`. The record at full size is gone, so it was not checked again.

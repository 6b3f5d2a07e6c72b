# Bearing a backlog of days

## The problem

Sensors used to keep four hours of readings. With flash they keep weeks, and send them back several times faster than they took them. Everything behind the radio had only ever seen four hours.
I looked for what would break in two ways: by reading each bound and timer, and by `levee study days`, which was written for this, with profiles of its heap and CPU.

## What broke, and what each change gains by itself

| What | How I knew | Change | Gain |
|---|---|---|---|
| A primary's ration saved up half an hour | By calculation. An honest log takes up to an eighth of its ration, so that covered about six hours. The rest of a week would be read at 10 KiB/s, for 0.08 of the outage at the default density | It saves up for three days | The link sets the pace. A cheat's bytes a day are as before |
| Carried digests were all in memory, and every start read them all | By calculation: a week's flood in 60 subregions is tens of millions | Old pages stay on the disk, as rows do | A start after a week reads under 2 B a period, and memory holds 65 minutes |
| Every checkpoint wrote every track whole | Alarming readings come first, so a week in a flood breaks a track into about 4,500 runs. That is 7 MB a subregion, every 30 s, with the lock held | Only a track's last run is saved with its subregion. The rest is in chunks, written when they change | Two readings write under 10 kB, where a test's three broken tracks took 320 kB |
| Each old reading sent the next audit back 65 minutes | By reading | Rows older than that are left to the review | An audit in a drain costs what it usually does |
| A challenge scanned two hours of the index, ten times over, for a few scattered slots | 28% of a simulated outage's CPU | It reads only its slots' periods | 4% |
| The alarm that sealing has stalled opened after a day of outage, and again while a backlog drained | By reading, and then a test | An outage's alarm excuses it, and deleting counts as progress while the oldest report grows older | No second alarm for one outage |
| The index of deleted batches waits behind older entries, and was then scanned in one call | A count of each table through a drain: 86,000 entries fell to 17,000 at once, after only ten hours of 20 sensors | 16,384 entries a call, and the rest with the next batches | Milliseconds, where a week would hold the lock for about a second a subregion |
| A sensor that rebooted at the instant of its slot took the reading twice. No pack with both copies was accepted | The study's first test waited for ever for two receipts | It looks in its flash first | Those readings get their receipts |
| Each unanswered report kept the earlier ones in memory | 100 MB after ten hours of 150 sensors | Packs name places in flash | Level |

## Options that I did not take

- **No ration for batches that bring authentic readings.** It needs no savings, and would serve a control process with a new disk too. But a captured node with captured sensors could then write 32 versions of every slot of the retention at full speed.
- **Full savings on a new disk.** Every wipe would give a cheat three days at once. So a replica that loses its disk late in an outage, and then leads the node, reads at the ration's pace. The answers are right, and `unavailable` for longer.
- **Holding back sealing until a backlog is in.** A batch that speaks of a missing reading is kept whole, so the hours of a drained outage took about 45 B a reading in one run, and not 2.3. Waiting would let one stranded sensor stop sealing for weeks.

## Wrong guesses

- I expected a cut-off node's memory of 131,072 readings to need replacing. When it is full, a reading that is still being sent is logged once more, which is harmless.
- I expected the detector's four hours of arrears to be too short. They renew themselves for as long as reports are left behind.
- I blamed the audit for the scans in the profile. They were the challenges'.
- I expected a backlog to make a clock look fast. That takes most of the roster with no live report in time, and fresh reports keep coming.

## The campaign

About one seed in thirty has a long outage before its storm, of 15 minutes to 5 hours, so that the usual faults strike while the backlog drains. Only small networks get one, which keeps a batch quick. `--outage` gives every seed one.
Every seed now demands a row for each reading of a surviving sensor. It waits for as long as the backlog shrinks, and 20 minutes more.

## False alarms in a wide outage

Runs of 12 hours to 3 days each raised one `clock` or `disk` alarm with no such fault. Those runs were not repeated. A sparse network with `seal_after: 1m`, and five of six nodes out for 19 minutes, showed three causes:

- Deleting needs most storage nodes to confirm the settings. After 10 minutes without that, the `clock` alarm opened. It is now withheld while a third of the shard has an outage alarm, which says what is known.
- An outage excused stalled sealing only while most nodes were in reach.
- Deletions did not count as progress while the oldest period stayed the same. That showed only once the second was fixed.

| Build | Seeds | False `clock` | False `disk` |
|---|--:|--:|--:|
| Before | 18 | 18 | 17 |
| The first two fixes | 12 | 0 | 3 |
| All three | 12 | 0 | 0 |

## Runs that ended later

On `610734fb`, `links --for 12h` lost 0 of 1,460,001 readings and drained in 93 minutes, and `links-week` lost 0 of 2,421,601 and drained in 11.1 hours. Each raised the false `clock` alarm above, which that build still had.
The flood of the first asked 59 times, and the second's worst hour took 65 s to surface. Neither was traced.

These ran to their end on `8898a22b`, with seed 62001. None lost a reading, broke a promise or raised a false alarm.

| Case | Links | Readings | Drained after | Time to surface inside | Times that the flood asked |
|---|---|--:|--:|--:|--:|
| `power --for 12h` | Both | 1,460,001 each | 2.0 h | 10 s | 33 |
| `power-week` | Both | 2,421,601 each | 13.5 h | 14 s | 30 |
| `links-week` | LAN | 2,421,601 | 11.1 h | 14 s | 28 |
| `control-week` | LAN | 1,816,201 | 11.2 h | | 5 |

For the 65 s I tried a third train for each digest. Over 13 hours that gave 13 s against 12 without it, so it was dropped. That run had no late reading to save: see below.

## The week's 65 s

`levee study days links-week --backhaul cellular` gave 65.5 s again on `a8ee8698`, with seed 1. I ran the first 56 hours of that very scenario with a throwaway log of each alarming reading and each hop of its trains.
Its hourly counts of rows and receipts equal the full run's in all 56.

### Shown

**The figure is one reading.** In the outage's 33rd hour, one took 65.31 s, which the histogram rounds up. Stopped after that hour, the run already gives 65.5 s.
Between the floods an hour has only 33 to 73 alarming readings, and this one had 41, so its p99 is its slowest. Nothing else happens then: the flood is long over, the first reboot comes after 56 hours, and the disk is lost in the last minute.
Of all 4,588 readings in those hours, p99 is 8.4 s. Three took 62 to 65 s, in three different hours, and no other took over 15 s. The flooded first hour has 1,699, with a p99 of 9.0 s.

**Both of its trains were acknowledged and then dropped.** A digest boards at once and again after 8 s, and is next repeated after a minute. So it surfaces after about 3, 11 or 63 s.
`Router.admit` silently drops a wagon whose next stop is more than one subregion away. But a train gets its next stop as soon as it is in range of a node, and its next hop sometimes goes backwards.
An outage of over 12 hours is studied in subregions of 100 m, with a range of 50, so that hop can cross the border behind, and the stop is then two away. This reading's trains, bound for lower positions, went from 183 m to 228 m, and from 291 m to 300 m.
I logged that check for six late readings, of four seeds. It had dropped all twelve of their trains.

**It is not the backhaul, nor the seed.** Each row is on `a8ee8698`, in the same 168-hour scenario, stopped early.

| Run | Change | Readings | Over 8 s | Over 30 s | p99 of all | Slowest |
|---|---|--:|--:|--:|--:|--:|
| First hour, LAN, seeds 2 to 5 | None | 7,092 | 75 | 4 | 9.2 s | 65.6 s |
| First hour, `cellular`, seeds 2 to 9 | None | 14,142 | 162 | 4 | 9.3 s | 65.6 s |
| | A third train, after 16 s | 14,142 | 159 | 0 | 9.2 s | 20.1 s |
| | The wider check | 14,142 | 91 | 0 | 6.3 s | 14.4 s |
| First 33 hours, `cellular`, seed 1 | None | 3,374 | 32 | 2 | 7.5 s | 65.3 s |
| | The wider check | 3,374 | 11 | 0 | 5.9 s | 13.2 s |

The wider check allows a stop `1 + int(2*Range/Length + 0.5)` subregions away, in place of `1 + int(Range/Length)`. In the 33 hours the check then dropped no fresh digest, against 100.
It is the better option, since it removes the cause, where a third train adds traffic everywhere. It is in `25d72119`, where the whole week gives **13.2 s**, with no reading missing.

### Only inferred

- **Hours 57 to 168 were not traced.** The full run shows that none was worse, but others may equal it.
- **The default subregions of 500 m should not have this drop.** By calculation it needs a subregion shorter than four ranges, and above that the two checks are the same. I did not run that.
- **The 14 s on a LAN and the 12 s of 13 hours are probably luck.** About one reading in 2,300 was late, and 13 hours have only about 600 between their floods. A week has about 8,700, so one with none is surprising. That run had another seed and build, and was not traced.
- **The backward hops are probably from stale positions,** since a sender picks only neighbours that it believes are nearer to the stop. I did not log its belief.

### The limit

Between floods this cell is a maximum over about 8,700 readings. One reading that loses both trains, for any cause, waits for the repeat and makes it 60 to 66 s.
With the wider check, 0.3 to 0.6% still take over 8 s, presumably for a first train lost in other ways. So a whole week may still miss. Seed 1 did not.

I first suspected the flooded hours, and had not seen that the calm ones have alarming readings too.

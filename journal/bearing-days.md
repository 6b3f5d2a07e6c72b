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

For the 65 s I tried a third train for each digest. Over 13 hours that gave 13 s against 12 without it, so it was dropped.

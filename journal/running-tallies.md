# Judging danger from running tallies

## The problem

In a shard whose 200 subregions were all flooded, judging took half a core at each replica, mostly under the lock that every probe needs.
It grew with the flood's age until the reminder, and late readings made it far dearer still, so it fed the overload that made them late.

The least that it needs: 667 pressures a second, counted in and out of three windows, and 1,000 verdicts a second on at most 256 counts. That is under 0.01 core.

A profile of 35 simulated minutes showed that the verdicts were the least of it:

| Part of 59 s | Share | Why |
|---|--:|---|
| `Uncovered`, which decides whether to ask again | 69% | Every 5 s, each rule read back to the last ask, and worked out the strips, calms and profiles of all that time again |
| Of that, `wasFarLower` | 29% | For each high sensor and each earlier ask, it read that ask's window and both neighbours' anew |
| `hasTurned` | 12% | Every 5 s it made a whole record, with a scan statistic and a quarter of an hour's rates, to compare one word |

## The design

**Stamps.** The ledger counts the changes of each subregion's pages by period. A reader asks for the stamps, and reads again only the periods whose stamps differ.
A band has no place of its own, and takes that of its sensor's last report. So a period with bands is also stamped with the changes of the subregions around, as far back as such a report can be.

**Tallies.** `danger.Tallies` keeps the recent readings of each subregion and kind in order of time, and one `Tally` for each limit and window: counts for each 256th of the subregion, with the carried readings counted apart.
A period that is read again is compared with what was held, and only the difference is counted. A late row, a carried digest, a band that its row displaces, a second version and a revocation are all just such differences.
A rule about a limit is judged from a `Tally` alone, whether that is running or was counted for the occasion, so the rule is written once. A `rise` is still fitted to its window.

**One owner.** The judge has the tallies, and copies of the alarm logs. It is given no lock, host or office, so it cannot take part in a deadlock.
Under the lock, a monitor briefs it and later files its findings. If the subregion's log has changed between the two, the findings are dropped and the subregion is judged again.
The third time they are filed anyway, as another replica's would be. A judge that falls behind judges only the newest present of each subregion, so its work falls as its backlog grows. The looks at the past cover the windows between.
A judge that never returned would stop nothing else, and so go unnoticed. After a minute, that raises `control-down`.

**Asking again** keeps its logic, but remembers each 5 s step's signs until a reading of that time changes. Readings older than the windows being judged are brought up to date once a minute, and always before an ask is recorded. So stale readings can delay an ask, and never add one.

Options that were not built:

| Option | Why not |
|---|---|
| The ledger pushes each reading into the tallies | Tallies would be changed under the lock and read without it. Each way of changing a reading, and of moving a band, would need its own undoing |
| A list of changed slots in place of stamps | It needs a bound, and a second path for when that is passed. To read a period again takes about 2 µs |
| The judge takes the lock to record | It could then deadlock, and would wait behind an overloaded lock for each record |
| Carrying an ask's cover forward, with no memory of steps | The result would depend on when a process started, and two replicas would differ |

## What each change gained

Cores for 200 subregions, from the benchmark's weathers on 7 subregions unless it says otherwise. Each is one run, on a machine whose other cores were all busy, so they are good to about a third.
In the overload, 60% of the readings take up to three minutes and are carried meanwhile, and 5% come only as bands.

| Change | Flood | Overload |
|---|--:|--:|
| Before | 0.60 | Stopped after 20 minutes of CPU |
| Tallies, remembered steps, and a flare's search that stops once no earlier window can matter | 0.135 | 1.26 at 3 minutes |
| A look passes over 30 s at a time where all is covered; the rate is sought every 30 s; the scan statistic is bounded by chi-squared | 0.08 | 0.57 |
| Neighbours and calms use the running tallies; each earlier ask's highest readings are found once | 0.07 | 0.42 |
| With 200 subregions: older periods rest where they only confirm an alarm | 0.05 | 0.40 |
| With 100: so does the period that has just fallen due; words are renewed only in a rule's turn | 0.04 | 0.15 |

## The result

`go test ./internal/alarm/watch -run '^$' -bench JudgingByAge -benchtime 1x` plays 200 full subregions in virtual time, on one core. These are cores, from one run on the same busy machine.
The old figures are from 7 subregions, scaled, since nothing in the old code depended on their number. The machine was quieter then.

| Weather | 1 min | 10 min | 29 min | 35 min | Under the lock, at 10 min | Before, at 10 and 29 min |
|---|--:|--:|--:|--:|--:|--:|
| Dry | 0.002 | 0.003 | 0.003 | 0.003 | 0.0003 | 0.010; 0.010 |
| 95% alarming | 0.030 | 0.045 | 0.038 | 0.033 | 0.0009 | 0.33; 0.60 |
| 50% alarming | 0.021 | 0.026 | 0.030 | 0.022 | 0.0005 | 0.21; 0.47 |
| A boil in each subregion | 0.016 | 0.031 | 0.033 | 0.031 | 0.0006 | 0.22; 0.82 |
| 95%, and 4% of readings late | 0.032 | 0.072 | 0.091 | 0.088 | 0.0014 | Over 5 from the second minute, at idle priority |
| The overload | 0.036 | 0.16 | 0.14 | 0.13 | 0.0036 | Not finished |

So the target of 0.05 is met in a flood, and missed by two to three times where its readings come late.

On real processes, 0.6.0 and the new code each ran 20 subregions of a 95% flood in `storm`, side by side on two cores. A profile of 50 s at each age gave these, scaled to 200 subregions.
Each new figure rests on 15 to 40 samples. The search for vacancies, an eighth of those, has since been confined to the times that can have one.

| | 1 min | 10 min | 20 min | 29 min |
|---|--:|--:|--:|--:|
| 0.6.0, and under the lock | 0.17; 0.14 | 0.45; 0.38 | 0.60; 0.52 | 0.72; 0.62 |
| Now | 0.03; 0 | 0.05; 0.002 | 0.06; 0 | 0.08; 0.006 |

The store of a control process that had collapsed with 200 flooded subregions, most of them heard only by carried digests, was opened and run for a virtual minute. That took 39 s before, and under 3 s now.

## Wrong guesses, and what failed

- I took the dear looks in an overload to be those of the older periods, and rested them, for no gain. A list of the looks showed that the period which had just fallen due was judged again every second, because something always arrived for it.
- To seek the rate only every 30 s left an alarm saying "steady" while its flood fell by 50 kPa, and a test caught that. It is now also sought when the mean has moved.
- To check the peak only every 5 s changed which reading an alarm names. The last period's readings are now checked every second.
- At first the judge shared the queue of sealing and checkpoints, and got every second turn. It now has its own.

## How it was checked

A naive judge in the tests counts every length afresh from the ledger. It agrees with the tallies on random streams of late, carried, banded, disputed, revoked and expiring readings: 60 seeds once, and 6 in CI.
Another test holds `Uncovered` with its memory against the same without. A third runs the judge beside changes of the ledger, the rules and the logs, for the race detector. A build with that detector also rode out a flood, an outage, a pause and a restart on real processes.

The old and the new code made the same asks, to the second and the strip, in the flood, the half flood, the boils and the lossy flood: 115 asks. With boils whose readings were 30% late, 38 of 41 were the same.
The other three were chance swells of unplaced readings, which last seconds. The new code made two in their place, 39 and 55 s later.

## What stands in the way of the limit

- About three fifths of what is left is `Uncovered`, which goes with [the cells](cells-gate.md). The tallies and their verdicts take a tenth.
- A little still follows a flood's age, up to the reminder: one pass of bit operations over the remembered steps, the 16 minutes that a rate goes by, and in an outage the search for a sensor's last sure place.
- An overload is still dearer than a flood. Late readings undo the last minutes' remembered steps every 5 s, and each period with a band is read again every second.
- Readings that come later than the retention are judged under the lock, since they leave their queue as they are taken.
- The largest upkeep that a flood now leaves under the lock is the masking detector's, at about 0.02 core. Judging silence is next to nothing in a flood, and 0.3 ms a second for each subregion that is out.

# Four seeds of a fresh campaign

**How it showed.** A campaign of 4,000 fresh seeds found these. None lost a reading.

| Seed | What it was | Outcome |
|---|---|---|
| 9302035 | Storage was out for 108 s. Every server then started with a clock 114 s slow, and "the last ten minutes" ended 114 s ago. Nothing on any disk was ahead of those clocks, and no sensor had been heard yet | Fixed. It was [what was left](x-clocks-step-back-together.md) of an earlier bug |
| 9302340 | A control clock was put right by quick steps back of 1.6 s. For over 7 s afterwards, that process's windows and stream labels were about 1.6 s ahead | Fixed. It was within the manual's 2 s, but lasted longer than the checker allows |
| 9301344 | An alarm was raised at 3:22, and its subregion was `suspect` up to then. At 4:44 the checker looked at a replica that was cut off, with a damaged disk, and saw no such alarm. So it wanted `suspect` for windows that began after 3:22 | The rule was wrong, and is replaced |
| 9301875 | After control had been out for 4½ minutes, 37 of the last 699 slots were still missing. The seed passes with five times the transmit budget, with `roam` at 500 m in place of 120 m, or without its faults | Open. Its relays are [at the end of their budget](t05-old-failing-seeds.md) all along the levee, and over a longer run it falls behind with no fault too |

**The slow start.** Storage's word was enough for a clock that had just started, and any old report that fitted it confirmed that. Machines that go on from the time at which they stopped pass both tests.
Now no part is vouched for until more sensors have sent a fresh report than an early one. Fresh means a first sending, pushed live, that fits the clock and was taken after the start.
The count can tip back during the first round, since the first reports after an outage may have waited at a relay. After a large step back, parts likewise wait for the first sending that the verdict waits for only 6 s.

Its cost: a process that starts, or reopens for a new plan, serves up to a batch's wait later, and 10 s later if no sensor is heard. A shard that hears no first sending at all stays `unavailable`.
The verdict itself does not wait, since a shard with dead sensors must still take orders and raise alarms. So those `unavailable` answers still have the old window.

**The lead.** After two quick steps back, `KeepGoing` takes the clock for one that runs backwards, and adds to it. What it had added stayed for up to 12 s. It is now dropped 3 s after the last step back.
That is a small step back, which the keeper [already counts](x-short-stop-old-window.md). It cannot be dropped sooner, since a clock that loops looks the same for 2 s. The checker's 4 s is unchanged, and seed 9102087 passes too.
Its cost: if a clock steps back by 2 s every 3 s or so, timers run at a third of their pace, not half.

**Replaced rules.** A second model read both. It found the second stricter than before, and the first too wide. A fault now counts only at a process that the look draws on, but even a mild one still does, and in any of those shards.

- If the look before an alarm showed was at a process with a fault other than a wrong clock, the alarm may date from its own `raised`. After a look at a sound process the rule is as before.
- A model that had not written the checker's `lead` found it wider than its case. It now needs a creep backwards, of the process that took the query. Where a recording does not name that process, any counts.

**Tests.** `TestServersThatAllStartSlowAfterAnOutageVouchForNoOldWindow`, `TestOnlyFreshReportsWitnessAClockThatHasStarted`, `TestNoPartIsVouchedForUntilAFreshReportFitsTheClock`,
`TestWindowsAreRightSoonAfterQuickStepsBack`, `TestNothingStaysAddedToAClockThatQuickStepsBackHavePutRight`,
`TestAProcessMayLeadOnlyJustAfterItsOwnClockCreptBack`, and three cases of a missed alarm in the checker's table of promises.

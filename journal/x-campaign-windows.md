# Four seeds of a fresh campaign

**How it showed.** A campaign of 4,000 fresh seeds found these. None lost a reading.

| Seed | What it was | Outcome |
|---|---|---|
| 9302035 | Storage was out for 108 s. Every server then started with a clock 114 s slow, and "the last ten minutes" ended 114 s ago. Nothing on any disk was ahead of those clocks, and no sensor had been heard yet | Open. It is [what was left](x-clocks-step-back-together.md) of an earlier bug |
| 9302340 | A control clock was put right by quick steps back of 1.6 s. For over 7 s afterwards, that process's windows and stream labels were about 1.6 s ahead | Open. It is within the manual's 2 s, but lasts longer than the checker allows |
| 9301344 | An alarm was raised at 3:22, and its subregion was `suspect` up to then. At 4:44 the checker looked at a replica that was cut off, with a damaged disk, and saw no such alarm. So it wanted `suspect` for windows that began after 3:22 | The rule was wrong, and is replaced |
| 9301875 | After control had been out for 4½ minutes, 37 of the last 699 slots were still missing. The seed passes with five times the transmit budget, with `roam` at 500 m in place of 120 m, or without its faults | Open. That fits [the thin place](t05-old-failing-seeds.md), but no single relay was traced |

**Cause of the lead.** After two quick steps back, `KeepGoing` takes the clock for one that runs backwards, and adds to it. What it has added stays for 4 s, and then shrinks at half pace.
From 4 s added, that takes 12 s in all. To drop it at once would be a step back too small for the keeper to see as a jump, so no fix was tried. The checker's 4 s stays as it was. Seed 9102087 still fails by it, with a lead of 0.6 s about 4.4 s after the last step.

**Replaced rules.** A second model read both. It found the second stricter than before, and the first too wide. A fault now counts only at a process that the look draws on, but even a mild one still does, and in any of those shards.

- If the look before an alarm showed was at a process with a fault other than a wrong clock, the alarm may date from its own `raised`. After a look at a sound process the rule is as before.
- A model that had not written the checker's `lead` found it wider than its case. It now needs a creep backwards, of the process that took the query. Where a recording does not name that process, any counts.

**Tests.** `TestKnownIssueServersThatAllStartSlowAfterAnOutageGiveAnOldWindow`, `TestKnownIssueWindowsAreAheadForSomeSecondsAfterQuickStepsBack`,
`TestAProcessMayLeadOnlyJustAfterItsOwnClockCreptBack`, and three cases of a missed alarm in the checker's table of promises.

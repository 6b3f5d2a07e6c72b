# T5: twelve older seeds still failed

**How it showed.** [The last campaign](../last-campaign.md) left them untraced. A model that audited the journal traced most.

| Seeds | Cause | What was done |
|---|---|---|
| 1900079, 1900176, and 1900170, 2000485, 2000495 | Sensors that do not roam leave a thin place where it is, and the few there run out of transmit budget | Open for 1900176: see below. The others pass since [less is spent on stale courses](x-budgets-spent-on-stale-courses.md), though 1900170 and 2000485 still fall behind in longer runs |
| 1900593, 2003006, 2003936, 8100757 | In a sparse subregion the way to storage breaks for moments, and a few readings come late | Readings whose way was broken get a second look a minute later. It delays no other check |
| 1802737 | 5.9 MB cannot cross the link in four minutes | The next disk waits up to two minutes more, but only while a holder's link is full |
| 2001392 | An action was on two control disks, with all its storage out, and both were wiped at once | Excused only if no replica had 15 s to copy it from another |
| 2002197 | An early reading was logged again among fresh ones, and expires with them | Excused only while each batch that has it also has a fresh reading |
| 2002371 | A true second alarm came with a backlog, after the first was cleared | The operator clears once more, as for a first alarm that comes late |

**Open.** Where sensors stay within about 60 m of home, a thin place's backlog may never drain, even with 140 in 500 m. Its slots are gaps, and after about four hours sensors discard their oldest readings, which had no receipt.
Every path from behind it crosses those few sensors, and their transmit budget is what the batteries' life rests on. `docs/planning.md` says how to plan round it.

**Capacity, or a fault?** [The latest count](x-budgets-spent-on-stale-courses.md) finds room that this protocol does not use. An earlier trace counted the airtime by kind of frame. In seed 1900176 four relays carry 67 sensors. They spend 70 to 80% of their budget, on links that take about 200 B for a report and 130 B for its receipt and detours. The backlog gets under 1% of that.
Seed 2000485 has such a place too, and seed 9940047 passes with five times the budget or with `roam` at 500 m in place of 45 m. Seeds 1900079 and 9301875 have none: with `tree` routing or a fringe of 0.44, and `plain` records, nearly every stretch has a relay at 70% with no fault at all.

These changes were tried. The figures are the readings that no node has after 40 minutes, of 44,800, with the test's settings.

| Change | Seed 1900176 | Seed 2 | Seed 5 |
|---|--:|--:|--:|
| None | 5,100 | 3,600 | 750 |
| A sensor that is behind makes no quick resends | 4,000 | 2,600 | 430 |
| It sends ordinary readings only in convoys | 5,500 | 4,500 | 1,100 |
| Shorter hops; longer hops | 5,000; 5,800 | 3,500; 3,900 | 380; 850 |
| Three times the price for a loaded relay | 4,800 | 3,500 | 510 |
| No quick resends, and relays spend 92% of their budget, with more for the backlog | 2,400 | 1,500 | None |
| … and a sensor that is behind carries no witness records | 1,900 | 800 | None |

So resends waste some airtime, but the worst places fall behind even when they give up the floods' reserve, the batteries' margin and the witnesses. A convoy saves nothing there, since each of its frames still needs about two attempts.
Stopping resends at once made the campaign's seeds miss more by the watermark. Stopping them only 16 readings behind left the worst sensor of seed 1900176 as far behind after two hours: 174 readings, against 172. Neither was kept.
What could close the gap is one report with several readings. That is a new format for the air, the logs, receipts and proofs, and was not built.

**Cost.** None in the product.

**Tests.** `TestKnownIssueSensorsThatDoNotRoamFallBehind`, `TestAnActionMayGoOnlyWithEveryDiskThatCanHaveHadIt`.

**An independent try** found the excuse for 2001392 too wide, since it allowed any time between the wipes, and that any node's full link excused a slow refill. Both were narrowed.

**Later.** `813cba8b` keeps relays at thin places from running dry, and the expected failure became `TestSensorsThatDoNotRoamKeepUp`.

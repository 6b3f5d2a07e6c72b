# Relays spent their budgets on stale courses, and had none for the backlog

**How it showed.** Campaign seeds 1900079, 1900176, 9301875 and 9940047 still lacked 6 to 16% of their readings minutes after the last fault. [Three more](t05-old-failing-seeds.md) passed or failed by chance. The campaign found them. All have sensors at 2 to 5 m/s.

**Cause.** I ran each layout for 20 minutes with no fault and no flood, with real sensors on the simulated radio and storage that only gives receipts. This is where the eight busiest relays' airtime went in the last ten, in percent of the budget:

| Seed | First tries | Their duplicates | Resends that no node had | Resends that one had | Backlog | Receipts and link acks | Beacons and couriers | All | Of that, never acknowledged |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1900079 | 26 | 1 | 16 | 10 | 3 | 14 | 3 | 75 | 26 |
| 1900170 | 24 | 2 | 13 | 4 | 5 | 14 | 6 | 69 | 12 |
| 1900176 | 33 | 6 | 5 | 5 | 1 | 21 | 5 | 79 | 25 |
| 2000485 | 23 | 3 | 16 | 6 | 1 | 18 | 5 | 73 | 20 |
| 2000495 | 37 | 1 | 8 | 6 | 0 | 15 | 5 | 73 | 14 |
| 9301875 | 22 | 6 | 2 | 12 | 4 | 25 | 4 | 74 | 30 |
| 9940047 | 22 | 6 | 7 | 11 | 1 | 23 | 6 | 75 | 32 |

A relay takes no backlog above about 70%, so these take next to none. With the same sensors at 0.5 m/s, the mean load fell by 28 to 63%. So much of it is the price of wrong positions: calls to a neighbour that has turned, and receipts that lose their way, so that the reading comes again.
A sensor told of a turn only if its own hops failed. An idle one beside a busy relay never did, and the relay went on calling it.

**Fix.** Where sensors can cross a radio range in a period, routing counts that a neighbour's place is in doubt:

- A sensor also tells of a turn while a neighbour has used half its budget.
- A relay costs 0.3 reaches more for each range that it has gone since its beacon, and one more if it has failed to answer over 3 s after that.
- A hop counts as long as it will be in 1.5 s, if that is longer, since its receipt must come back. Alarming readings get the same prices, so the detector compares like with like.

| Seed | Readings that no node has: before | After | Campaign: before | After | Busiest relay with ideal routes |
|---|--:|--:|---|---|--:|
| 1900079 | 4.5% | 0.02% | Fails | Passes | 11 to 12% |
| 9301875 | 2.4% | 0.05% | Fails | Passes | 11 to 12% |
| 2000495 | 0.3% | 0 | Passes | Passes | 29 to 34% |
| 2000485 | 2.5% | 1.1% | Passes | Passes | 20 to 27% |
| 9940047 | 6.6% | 1.9% | Fails, with 16% missing | Fails, with 5.7% | 13 to 15% |
| 1900170 | 4.6% | 4.3% | Passes | Passes | 33 to 35% |
| 1900176 | 10.8% | 8.4% | Fails, with 8.4% | Fails, with 5.2% | 34 to 43% |

Each figure is one run, and differences under a point mean little. 250 fresh campaign seeds with fast sensors pass.

**Open.** The last four rows still fall behind. Their load does not exceed what the cut could carry. The last column bounds the best spread of all first tries and their receipts over 24 snapshots, by a router that knows every position and every burst, loses nothing and sends no beacon.
Greedy routes with lost receipts take three to ten times that: with ten times the budget, the old code's busiest relays used 116 to 181% of the usual one in those four seeds. To use the room, sensors would need routes, or one report with several readings. Neither was built.

**Failed tries.** The figures are the mean share of readings that no node has, each against its own set of 5 to 21 layouts.

| Try | Without | With |
|---|--:|--:|
| Every sensor is told its neighbours' true positions, as a bound | 2.7% | 0.7% |
| Reckoning fades after 4 to 15 s | 4.4% | 6.4 to 7.9% |
| Reckoning stops at the levee's edges | 4.4% | 5.2% |
| The course is checked every second | 4.4% | 4.3% |
| Every turn is told, in place of the fix. In a dense network, 94.6% of readings then have two witnesses, against 99.7% | 2.7% | 1.7% |
| With the fix: a repeat is dropped at once if the relays ahead refuse it | 3.7% | 3.4% |
| With the fix: a pressed relay that gets receipts refuses ordinary failover | 3.7% | 3.9% |
| With the fix: a price for load above 40%, for resends too | 3.7% | 3.5% |
| With the fix: repeats may keep a pace 4 to 7 points higher | 3.7% | 4.4% |

Sensors that turn every few seconds also measure a fringe of 0.10 to 0.15, whether it is 0 or 0.44, since the survey reckons a whole period back. Telling them the truth took off a further fifth. I found no small way to measure it.

**Cost.** None at walking speed and the default period, where a run is the same frame for frame. From a period of 35 s walking sensors count as fast, and deliver as much as before. With 140 sensors in 500 m at 2 to 5 m/s, over three seeds of `storm`, the median time to surface is 20 to 30 ms longer, and the p99 is 0.8 to 1.1 s, against 0.8 to 1.3 s. The first battery lasts 504 days, against 478.
Beside busy relays more beacons compete with digests. In seed 2000485, which asks for only two witnesses, 82% of readings have both, against 85%. A forged beacon can pass for a busy relay, which costs each fast neighbour at most a beacon in 3 s.

**Tests.** `TestFastSensorsLeaveTheirRelaysRoomForTheBacklog`, `TestAmongFastSensorsAReportTakesTheRelayWhosePlaceIsSurest`, `TestASensorThatStraysFromItsCourseSaysSoWhileHopsFailOrRelaysAreBusy`. What is open has `TestKnownIssueSensorsThatDoNotRoamFallBehind`.

**Later.** `813cba8b` keeps relays at thin places from running dry, and the expected failure became `TestSensorsThatDoNotRoamKeepUp`.

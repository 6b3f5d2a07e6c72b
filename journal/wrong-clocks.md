# One wrong control clock

## The problem

A control process took its wall clock for the truth. Three reproductions showed what that cost:

| Clock | Result | Cause |
|---|---|---|
| 5 h slow | A reading two minutes old was deleted from every log | Expiry took "dated over 2 h ahead" to mean "not needed" |
| 3 h slow | That replica never returned the reading | The ledger dropped it, and saved its place in the log |
| 40 days fast, with one sensor | Everything expired | "The sensors agree" meant the newest report of any one |

A suspicion from reading the code was true too. Storage took the time from whichever replica had probed last: with one replica 2 h slow,
0 of 20 reports were acknowledged at their first sending. Now 20 are. And the process's time never went back, so after a step ahead and back
its timers ran at half speed, for twice as long as the step.

## Who can tell the time

| Judge | For | Against |
|---|---|---|
| The newest slot that most sensors have reported | Authentic, and never early | Half a period late, so blind to errors under 15 s or so. A fast clock looks like an outage |
| Sensors' reports, by how early they arrive | Good to a second or two | Takes a period. Still cannot prove a clock fast |
| Most storage nodes' clocks, in their probe replies | One round trip, both directions | They may share a time server with control, and some may be captured |

All three are used, each for what it can show: storage for the quick verdict, the sensors' arrivals to overrule it, and the newest slot to
bound what may expire. These were weighed on paper; only this combination was built.

## What the process does meanwhile

The first idea was to let its time follow the wall clock, and reset every timer when the clock was put right. There are about twenty, in
six structs, and each new one would have been a new way to hang for forty days. Instead its time refuses to leap: a jump of the wall clock
is not followed until others vouch for it. It can then be late but not early, and every existing use of it (alarm times, audits, silence)
was already safe under a late time. That also removed the host's half-speed clock, so the simulator and the cluster run the same code.

The ledger no longer has a ceiling. Dropping a reading by the clock made the ledger depend on when it had read the log. The price is that a
captured sensor with a captured primary can add pages for future periods, as it could for past ones.

## What failed

- A process with an empty disk starts its time at the network's start. It read logs before most nodes had replied, and dated an accusation
  before the deed, which renamed an alarm. The test that opens the first release's directory caught it. Fetching now waits for the verdict.
- An unchecked process that was cut off was allowed to answer `unavailable` by its wall clock. The campaign cut one off, stepped its clock,
  and got watermarks years ahead. After a jump it now refuses.
- A tie went to "in step". With two subregions, one control clock and one storage clock both 6.7 s slow passed for a whole period. After a jump
  a tie now settles nothing.

## When every server is wrong together

With all servers an hour fast for 10 s, storage vouched for the jump, and `levee sim` counted 211 broken promises: future watermarks, and future slots as gaps.
The table above says that sensors cannot prove a clock fast. That is true only of silence and of backlogs. A batch that its primary has just pushed,
to a process that has read the log before it, has waited nowhere but on the radio and 3 s in the node.

| Option | Why not, or why |
|---|---|
| Tell a pause from a step by the monotonic clock | A suspended machine stops that too, and it says nothing of a start among wrong clocks |
| Wait for the sensors' round after every jump | A paused process would refuse for 33 s, and for ever with a silent radio |
| Hold back at a start as after a jump | Logs would be read by a time that is far behind, which misdated an accusation before |
| After a leap, wait for one report that fits, or 6 s without a live one; and let a round of late live reports say `fast` | Chosen |

Six simulated minutes of three subregions, before and after:

| Case | Broken promises | Queries refused |
|---|---|---|
| All 1 h fast for 3 minutes, with or without a restart meanwhile | 3,762 and 0 | 0 and 1,611 |
| All 1 h slow for 3 minutes | 580 and 0 | 1,304 and 1,611 |
| All 10 s fast for 2 minutes | 1,322 and 0 | 0 and 1,072 |
| All 1 h fast for 2 minutes, by satellite | 2,467 and 0 | 13 and 1,071 |
| The only replica paused for a minute | 0 and 0 | 569 and 569 |
| The same with a dead radio | 0 and 0 | 576 and 599 |

One report is enough to end the wait, so a captured sensor can end it early for a time source that is wrong. The round then needs one in 16 of the roster to stay fooled.

Trying sparse networks showed two faults that came with letting readings wait 3 s for their batch. Too few reports came within 3 s to overrule storage, so with ten sensors
a subregion and only the storage clocks wrong, 1,555 queries were refused. And the wait hid a slow clock: one replica 3.3 s slow passed on the sensors' word, and broke 791 promises.
Reports now vote within 6 s, and cannot overrule storage about an error that their delay can hide. Both figures are 0.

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

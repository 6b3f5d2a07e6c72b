# Recovery is late after long or many faults

**Found by** the campaign. Open: no fix was tried this time, and no cause is confirmed.

**How it showed.** Five seeds were run again at `66d3bdd4`, with `levee campaign --seed N --seeds 1`.

| Seed | What it showed | Now |
|---|---|---|
| 66500640 | Nine minutes after 4.6 hours without power, four of them in a second power cut, a primary lacks a reading that a neighbour logged. It is in answers | Fails |
| 66501447 | Four minutes after the last fault, one of eight replicas has a healthy node down | Fails |
| 66501952 | Four minutes after a wipe on 256 kbit/s, the subregion is available and its `node-down` alarm is still open | Fails |
| 66300014 | An altered copy was reported 148 s late | Passes |
| 64900397 | A late adoption, after a neighbour had swamped its log | Passes |

Nobody knows why the last two pass, so they do not count as fixed.

**What is known.** The first needs only its two power cuts: no flood, query or other fault. With 20 sensors a subregion for 50 it passes, which points to the pace of adoption.
With the outage, the retention and `seal_after` each three hours shorter, adoption is in time, but a reading outstays its retention. That is not traced.
The second passes once its queries are left out.

**Tests.** `TestKnownIssueAPrimaryAdoptsLateAfterHoursWithoutPower`, and for late sealing `TestKnownIssueSealingIsLateAfterALongOutageWithAShortSealAfter`.
The others have none: the second turns on chance, and the third takes five minutes of a core.

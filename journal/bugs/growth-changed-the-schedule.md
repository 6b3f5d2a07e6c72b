# A denser growth changed the radios' schedule and the trains' timetable

**Found by** a model that read the code.

**How it showed.** Only in a test of the schedule. Growth from 200 sensors a subregion to 300 moved the shared slot from every 170 ms to every 110, and the wake interval from 149 ms to 154.
By that, a sensor that had yet to learn of the growth, or had rebooted, expected each train 0.2 s sooner or later for each km along the levee. A relay turns away a train that is 8 s early, which that makes at 40 km.
The first sensors also kept the old schedule for good, when they reckoned which neighbour wakes next.

**Cause.** The schedule followed the densest subregion, added ones included.

**Fix.** It follows the densest of the first subregions.

**Cost.** An added subregion that is denser than those has fewer shared slots than suits it, so more of its beacons collide. That was not measured. In such a network, sensors of this release and of 0.5.0 differ in the same way while an upgrade is under way.

**Test.** `TestGrowthKeepsTheSchedule`.

**Measured since,** by a model that tested the fix on real processes, in one run each. Collisions rose from 5.9% to 11.2% where a levee of 100 sensors a subregion grows by subregions of 300. With 500 they rose from 5.5% to 19.5%. The answers that were sampled stayed `complete`.

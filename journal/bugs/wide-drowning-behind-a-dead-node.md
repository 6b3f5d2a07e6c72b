# A wide drowning behind a dead node raised no alarm

**Found by** a model that tried to break [the fix for small ones](small-drowning-behind-a-dead-node.md), on real processes.

**How it showed.** Behind a dead node, 120 m of fixed sensors drowned, and no alarm opened in 410 s. A patch of 30 m alarmed after 61 s.

**Cause.** Reports had to come from both sides of each sensor, within its range. In a patch of over two ranges, no sensor has that.

**Fix.** They have to come from both ends of its run of silent sensors, in which each is within range of the next. To say that sensors have stopped still takes both sides of each.

**Cost.** In the 30 runs of `levee study drowning --only outage --seeds 3`, no alarm is later, two are 18 and 28 s sooner, and the same three open with nobody dead. In 100 more outages with nobody dead, of 40 to 200 sensors in 250 to 1,000 m, 14 alarm, and each did at the same instant without the fix. All 14 have 70 sensors or fewer in 500 m.

**What failed.** A lossy detour can look clear for some seconds, and its silent sensors then count. Asking that it stay clear for a period stopped that in one story, but delayed two of the study's drownings of 150 m from 44 to 376 s and from 63 to 191 s, and spared it no false alarm. Asking for 5 s did not stop it.

**Test.** `TestAWidePatchThatDrownsBehindAClearDetourAlarmsAtOnce`.

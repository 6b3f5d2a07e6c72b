# A second patch of drowned sensors was told under the first one's km

**Found by** a model that tested the alarms. One that tested clients and alarms found the lost sentence.

**How it showed.** Three sensors drowned at km 0.58, and 30 s later six at km 0.92. The alarm asked for nine, at km 0.58. Among long-dead sensors, the sentence that gave a new patch's place was written over by the twin's next record.

**Cause.** A finding counts the sensors that have missed one slot, and placed those that had missed two. So the count asked first, and those sensors then passed for told. The new patch's place was only in that one record's reason.

**Fix.** An ask shows a sensor only if it has counted it and has also given its place, to a radio range. A cluster that no ask has placed asks at once, whether or not the last ask was answered. Sensors that have missed one slot widen the km if they are a cluster themselves, so that one wide drowning does not ask again as their turns come.
The latest cluster's place is a field of its event, and replay keeps it in the reason.

**Cost.** An unanswered alarm can ask once for each radio range by which it spreads, where it rested for five minutes.

**Tests.** `TestRandomDrowningsAreEachShownInTheirPlace` tells 36 seeded stories of three patches, with retirements, three lags, and an operator who acknowledges, clears or does nothing. `TestALaterRecordKeepsTheLatestClustersPlace`.

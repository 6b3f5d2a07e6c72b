# A restored network said that history was lost, and had it all

Seen once in eight runs of going back from an upgrade, by a model that tested the operator's tools.

**How it showed.** A `disk` alarm said that no storage node had some sealed history. No row was missing.

**Cause.** One replica had just sealed a segment. The restored store was the other's, which had the segment's entry and had yet to fetch it. The network gave the segment up, raised the alarm, and sealed the originals again. A backup can catch the same moment.

**Fix.** When a restored store is first opened, it names in the office log each segment that it lacks and of which it has deleted no original. Those are still sought, but are not lost. Going back also takes both replicas' segments now.

It cannot be decided when the segment is given up. By then the network may have sealed and deleted again, and a new disk would never know.

**Cost.** One more kind of office record, which 0.5.0 passes over.

**Test.** `TestASegmentThatABackupLacksIsNotLostIfThatHasTheOriginals`.

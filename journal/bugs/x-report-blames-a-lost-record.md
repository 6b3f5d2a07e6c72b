# The report said that nobody watched while a replica had

**How it showed.** A model tester of the fixes killed one replica, and later wiped the other. The report said "Nobody could see" of the first one's absence.

**Cause.** Each replica's attendance is on its own disk. One whose record began later was taken to have been absent, and so was one that had been removed.

**Fix.** A break names each such replica as one that may have watched. The plain sentence is kept for when every replica that the shard has ever had answers, with a record that reaches back. It states the one thing that no record can show: a disk that was put back. The headline says only that nobody is known to have watched.

**Cost.** Once a shard has had a replica removed, its breaks always begin with "Perhaps".

**Tests.** `TestTheReportTellsWhenNoReplicaWatched`, `TestARemovedReplicaMayHaveWatched`.

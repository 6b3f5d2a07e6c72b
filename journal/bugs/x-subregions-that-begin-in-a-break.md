# Subregions that began during a stream's break were neither sent nor missed

**How it showed.** A model tester of the fixes stopped a `--watch` over the time when added subregions began. It came back `complete`, and `missed` named only the old subregions. The console did the same.

**Cause.** A part that was first seen after a break counted as vouched for up to the new window's start. Reading the fix showed a second way: the Go client took a part for vouched for while it was at a server that did not have it yet.

**Fix.** A new part is owed from its `started`. If the window has passed that, it is owed from the oldest time up to which any other part was vouched for. Labels vouch only for the parts of their own answer.

**Cost.** `missed` can begin before an added subregion did. The query for it says so.

**Tests.** `TestASubregionThatBeganDuringABreakIsMissed`, and "a subregion that began in a break is missed" in `TestConsoleShowsNothingOldAsPresent`.
**A replica that does not know of the growth.** By reading only, it cannot shorten `missed`. A new part is owed from the oldest watermark of any part. No process takes readings from a node or peer that may have a later plan,
and a growth is on a storage node's disk before it counts. So at least that node's part stays `unavailable` at such a replica, and its watermark stays before the start.

# A stream's id passed readings that only the twin had

**Found by** a model that read the code. It had not been seen on real processes.

**How it showed.** In a test, a log's three holders were dead, and a new replica heard its twin promptly but had yet to get that log from it. Its ids moved on all the same.
A reader who resumed at the twin would not have been sent what that log tells of the subregions around it, and no `missed` would have said so.

**Cause.** An id stood still only for a long backlog at a primary that was up. Otherwise prompt words stood in for evidence.

**Fix.** It now also stands still while a log within hearing lags, its primary has not replied for 3 s, or its primary is down and a twin's offer of it is missing or unread.

**Cost.** More repeats after such a break.

**What stays.** Carried digests are in no log, so for them the [assumption about time](../resuming.md) holds as before.

**Test.** `TestAStreamsIDDoesNotPassReadingsThatOnlyAPromptTwinHas`.

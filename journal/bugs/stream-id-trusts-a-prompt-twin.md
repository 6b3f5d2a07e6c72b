# A stream's id passed readings that only the twin had

**Found by** a model that read the code. It had not been seen on real processes.

**How it showed.** In a test, a log's three holders were dead, and a new replica heard its twin promptly but had yet to get that log from it. Its ids moved on all the same.
A reader who resumed at the twin would not have been sent what that log tells of the subregions around it, and no `missed` would have said so.

**Cause.** An id stood still only for a long backlog at a primary that was up. Otherwise prompt words stood in for evidence.

**Fix.** It now also stands still while a log within hearing lags, its primary has not replied for 3 s, or its primary is down and a twin's offer of it is missing or unread.

**Cost.** More repeats after such a break.

**Carried digests** are in no log. New ones wait in the same queue as the words by which the twins time their link, so they are as prompt as those. But older ones are recalled a page at a time whenever the link comes up, and ids moved on meanwhile.
A twin now counts as in touch only once its last page has come.

**What stays.** With three replicas, two of which are cut from each other, a band can reach the third from one and not go on to the other. That one lacks it only if the storage node that took it cannot reach it either.

**Tests.** `TestAStreamsIDDoesNotPassReadingsThatOnlyAPromptTwinHas` and `TestAStreamsIDDoesNotPassCarriedBandsThatOnlyAPromptTwinHas`.

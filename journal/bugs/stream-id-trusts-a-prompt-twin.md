# A stream's id passed readings that only the twin had

**Found by** a model that read the code. It had not been seen on real processes.

**How it showed.** In a test, a log's three holders were dead, and a new replica heard its twin promptly but had yet to get that log from it. Its ids moved on all the same.
A reader who resumed at the twin would not have been sent what that log tells of the subregions around it, and no `missed` would have said so.

**Cause.** An id stood still only for a long backlog at a primary that was up. Otherwise prompt words stood in for evidence.

**Fix.** It now also stands still while a log within hearing lags, its primary has not replied for 3 s, or its primary is down and a twin's offer of it is missing or unread.

**Cost.** More repeats after such a break.

**Carried digests** are in no log. New ones wait in the same queue as the words by which the twins time their link, so they are as prompt as those. But older ones are recalled a page at a time whenever the link comes up, and ids moved on meanwhile.
A twin now counts as in touch only once its last page has come.

**With three replicas,** two of which are cut from each other, a band reached the third from one and did not go on to the other, since none went back to the sender's shard. That one lacked it if the storage node that took it could not reach it either.
A replica now passes a new band on to all its own but the sender, which costs two more messages with three replicas and none with two. `TestACarriedBandGoesRoundACutBetweenTwoOfThreeReplicas`.

**What stays.** With one shard, a band that is recalled when a link comes up is not passed on. Such a process keeps no record of which are new to it, and would have to send every page again, unpaced. That was not tried. `TestKnownIssueARecalledBandDoesNotGoRoundACutBetweenTwoOfThreeReplicas`.

**Tests.** `TestAStreamsIDDoesNotPassReadingsThatOnlyAPromptTwinHas` and `TestAStreamsIDDoesNotPassCarriedBandsThatOnlyAPromptTwinHas`.

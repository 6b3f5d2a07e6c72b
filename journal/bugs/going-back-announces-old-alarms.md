# Going back to 0.5.0 announced old alarms again

**Found by** a model that tested the alarms' fixes, on real processes.

**How it showed.** An outage opened and closed under 0.6.0. After going back, its `opened` and `closed` came again under new ids, and after the next upgrade its `closed` did once more.

**Cause.** An event's id was a hash of its body, and 0.6.0 has three additions that 0.5.0 does not compute: "partly" before a stretch, a danger's latest ask, and a silence's latest cluster.

**Fix.** The id is a hash of the event as 0.5.0 words it. The body keeps the additions.

**Cost.** Each event is worded twice. Where replicas of both releases deliver one event, its id comes with two bodies that differ by those additions. The only way to avoid that is to keep them from the webhook, and two of them say where the new trouble is.

**Still open** where the releases differ about what happened. 0.5.0 does not count the reminder of a late danger that goes on, and so tells that alarm anew from there. By the code the same holds for an alarm about a cut between two replicas, which 0.5.0 is made to close at once. No fix was tried.

**Tests.** `TestWordsThatAnEarlierReleaseLacksChangeNoID`, `TestKnownIssueGoingBackTellsALateDangersReminderAnew`, and for the cost `TestKnownIssueAnEarlierReleasePostsAnIDWithAnotherBody`.

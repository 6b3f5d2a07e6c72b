# A healthy replica marked its lists, and the client kept the cut-off replica's

**How it showed.** Control 1 could send but not receive, and a flood followed. `levee alarms` lacked the flood in up to 20 of 30 calls. With control 1's clock an hour slow, `levee status` came from that clock as often.
A model tester of the clock fixes found it on real processes. The fix for [a woken replica's lists](c01-suspended-control.md) had caused it.

**Cause.** A list waits for another server to confirm the clock. Storage was asked only if no peer was heard, but a peer that is deaf or disagrees never confirms it.
So both replicas marked their lists, and the client kept the last.

**Fix.**

- Storage is asked at once unless a peer agreed last time, and after 150 ms in any case. Nodes that agreed last time are asked first. The wait allows for the peers' pace, however short the deadline is.
- In an outage, a peer that disagrees no longer ends the wait while a node may yet agree.
- A marked list says why in `Levee-Doubts`. The Go client keeps the list with the least, and the console moves to that process if none is well.
- A marked list gives the backhaul's round trip, and the client waits that much longer for the other replica. Over a satellite it gave up first. This was found by reading the fix.

**Cost.** One new header. While the peer is deaf or wrong, a list takes a backhaul round trip and three probes. A replica that nobody answers marks its list 150 ms and half a round trip later.

**Tests.** `TestAPeerThatCannotVouchKeepsNoReplicaInDoubtThatItIsAwake`, `TestTheBestOfSeveralDegradedListsStands`, `TestADegradedListLeavesTheOtherReplicaTimeToAskStorage`, `TestConsoleLeavesACutOffProcessForOneWhoseClockIsWrong`.

# The webhook's last word on a standing alarm was `closed`

**How it showed.** A model tester of the clients cut one control machine from the others. A flood spread into the next shard, and ended where it began. The cut-off replica posted `closed`, after its twin's `spread`.

**Cause.** A replica told the story from the last history that it had of the other shard, however old. It also took that history from a replica which was cut off from storage, though another answered.

**Fix.** While a shard does not answer, `closed`, `eased` and `acknowledged` are held if they would be the last word about an alarm within merging distance of it. A replica that is [severed](x-replica-severed-from-a-shard.md) holds them for every alarm.
Whatever asks for attention goes at once. A history is marked like a list, so the better replica's is taken.

**Cost.** A dead shard looks like one behind a cut. So while all of a shard's processes are dead, a pager is not calmed about an alarm at its border, or about any if the sender's twin is dead too. One dead replica of two costs nothing.

**Tests.** `TestNoAlarmIsToldAsOverWhileItMayGoOnInAShardOutOfReach`, `TestNothingCalmsTheReceiverWhileAnAlarmMayBeKnownOnlyInPart`.

**Other options.** Holding only while severed leaves the bug where the cut lies between two whole shards: the far one posts `spread`, and both near ones `closed`.

**A count that falls.** The same tester suspected, by reading, that a shard's history would freeze if it lost events with a disk, since only a higher count of events was news. It did.
While the count is not above the old one, the story now comes from the events that are relayed for `/v1/alarms`. `TestAShardThatHasLostEventsStillBringsItsNewsToTheWebhook`.

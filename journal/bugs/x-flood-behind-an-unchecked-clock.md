# A shard that could not tell the time kept its flood to itself

**How it showed.** A tower took out every node that one shard links to, and its replicas were restarted. A flood there was carried out and opened an alarm.
The console, the report and queries showed none of it, `levee alarms` lacked it at random, and it could not be acknowledged. A model tester of the clients found it, on real processes.

**Cause.** With no storage to check its clock, a process refused all calls from other shards. It answered clients only in a network of one shard. A clock that had jumped, or was wrong, did the same.

**Fix.** What another shard asks about alarms, actions, answers and series is served by any clock, and so is an acknowledgement that it passes on. The caller has set the window or the date, and the parts are `unavailable`.
They come with the status 503, so that any other replica's are preferred. A process that has started in an outage also answers clients, in a network of any size: other shards check its clock before they give their parts.

**Cost.** A replica with a wrong clock now works on calls that it used to refuse. Asked directly, it still refuses queries and acknowledgements, and lists its alarms.

**Tests.** `TestAFloodIsShownThoughItsShardCannotTellTheTime`, `TestAReplicaWithAWrongClockIsTheLastResort`, `TestAProcessThatStartsCutOffGetsOtherShardsPartsOnlyByARightClock`.
`TestAnUncheckedClockServesOnlyOnceCutOffAndHasOtherShardsCheckIt` replaces a test that required the refusal in a network of several shards.

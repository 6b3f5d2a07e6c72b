# An answer drops the mark of another shard's reply

**Open.**

**Found by** a model that played [poor sites](poor-site-blames-sound-nodes.md) with six small shards.

**How it shows.** In one run, three whole-levee answers at a site that was 600 ms slow had a healthy part `unavailable`, with no `Levee-Degraded`. The label is true, but a client stays where another replica has more.

**Cause.** A process keeps another shard's marked reply if it gets no better one, and marks its own answer only if it reaches none of that shard's replicas. A test shows that. That it explains those three answers is from reading.

**Why it is open.** No fix has been tried. Passing every such mark on would have each client ask four processes for all of a tower outage. The mark is due only while a twin reaches a replica that this process does not, and replicas tell each other only of whole shards.

**Test.** `TestKnownIssueAnAnswerDropsTheMarkOfAnotherShardsOnlyReplicaInReach`.

# A stretch's list showed only a part of an alarm

**How it showed.** With shards, `levee alarms --subregions 5` showed an `action` alarm as a warning, under another id. To acknowledge that id covered the whole, unseen. A model tester of the clients found it, on real processes.

**Cause.** The list read only the shards within two subregions, but an incident is a chain of any length. And `levee alarms ack` showed an alarm only if given its present id.

**Fix.** Every list of alarms reads every shard. The command also finds an alarm by an id that it has taken in, and so covers only what it prints.

**Cost.** A stretch's list asks each shard, and waits about a second for one that is down.

**Tests.** `TestAnAlarmIsTheSameWhicheverOfItsSubregionsIsAskedAbout`, `TestAnAcknowledgementByAMergedIDShowsWhatItCovers`.

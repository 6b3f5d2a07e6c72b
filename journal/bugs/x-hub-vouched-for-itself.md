# A hub vouched for its own old records

From eight shards on, a list asks the hub which shards' alarms and actions have changed. The hub believed another shard only if that one's reply had no mark. For its own shard it looked at the mark on its own reply, but the call was not among those that get one.

So a hub that had just woken, was cut off or waited for its disk said that its shard had nothing new. The asking process left that shard out, and its list could lack what the hub's replica had confirmed, with no mark. No release had this.

It was found by reading the code. The call is now marked as the other lists are. `TestAWokenHubGivesNoTallyOfItsOwnShard` fails without that.

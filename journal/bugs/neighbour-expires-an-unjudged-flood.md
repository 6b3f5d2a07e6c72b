# A shard deleted a flood that the shard next door had yet to judge

**Found by** a model that tested the core.

**How it showed.** With `retention: 2m`, one of two shards was down for 5 minutes, and two of its subregions flooded. Once back it raised a late danger for the inner one, and nothing ever for the one at the border.

**Cause.** A shard follows the logs just beyond its border, and signed horizons for those too. But it judges only its own subregions, so those batches were deleted unseen.

**Fix.** Only a log's own shard signs its horizons, as was already so for sealing. The other obeys them.

**Cost.** While a shard is down, its border's logs are kept like its others, also on the control disks next door.

**Open.** A shard still expires its own logs while the one next door is down, and those can hold one side of a boil on the border. Of five small simulated boils that were told with a long retention, two were missed with a short one: `TestKnownIssueABoilOnABorderExpiresWhileOneShardIsDown`.
No fix was tried. The border's log would have to wait for the other shard, whose queue of expired readings would have to take a neighbour's too.

**Test.** `TestNoShardExpiresAFloodThatItsNeighbourHasYetToJudge`.

# In an outage, reports vouched for a clock that was 3 s fast

**Found by** the campaign, with seed 66501214.

**How it showed.** A window ended 3.2 s in the future. The keeper's state showed that both nodes that answered, and a peer in step, had found the clock fast.

**Cause.** Without a majority of nodes, reports that come on time outweigh the servers. But a report may take seconds on its way, so it cannot show that a clock is not that much fast.

**Fix.** Reports do not vouch for a clock that the peers and all of at least two nodes find fast by so little.

**What failed.** With one node enough, a captured node and a stopped peer made the right clock stand aside. The test of every small network showed it.

**Tests.** `TestInAnOutageReportsDoNotVouchForAClockThatAllServersFindSlightlyFast`.

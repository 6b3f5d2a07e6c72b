# One node's packet made every subregion `unavailable`

**How it showed.** A captured node on a cellular link sent the first chunk of eight streams last. That one packet released 2.4 MB of empty messages, or of batches inside a `Relay`, and distant subregions were `unavailable` for up to 8 s in 100. A model tester of the bounds found it, on real processes.

**Cause.** A link kept 255 early chunks of each stream. All that a packet completed was decoded and handled on the goroutine that reads every node. Messages as such had no ration, and the door let in kinds that no node sends.

**Fix.** A link keeps only as many early bytes as an honest sender can have under way. The shared goroutine handles a packet's frames only if they are few and short. Others go in order to the node's own goroutine, at 2,000 a second, and a full inbox leaves packets unacknowledged. The door takes only the kinds that nodes send.

**Cost.** A goroutine's start for a long frame. A node may keep 1 MiB more waiting, and what one packet completes. One node's refill is read at up to 32 MiB/s.

**Tests.** `TestNoMoreMayOvertakeAChunkThanAnHonestSenderHasUnderWay`, `TestANodeMaySendOnlyTheKindsThatNodesSend`, and `inbox_test.go` in the daemon. The simulator gives work no duration, so it has no inbox.

**Not chosen.** To drop frames beyond a ration would lose an honest node's, in a stream that promises to lose none.

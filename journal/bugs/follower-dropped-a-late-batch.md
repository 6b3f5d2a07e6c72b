# A follower dropped a batch of late readings

**How it showed.** In the drill `sealing` with seed 64811, one replica listed an old gap for 3 s after its twin had called that window `complete` (P35). The `complete` was right. The batch that closed the gap had no receipt meanwhile.

**Cause.** A batch that tells of a sealed interval must be [prepared](n12-old-reports-decode-segments.md) first, and only the reply to a fetch pays for that. The leader fetched the batch, and passed the reply on. The follower had not asked for it, so it prepared nothing, and dropped the batch without fetching it.
No query waited, since a primary does not name a batch that no backup has. If the follower leads the backups, they get the batch only from it. So all waited for the primary's next push.

The first guess was that the follower had put off a push, and that the next reply to a probe took it off the claim. That needs a batch of over 32 intervals, since a push that is put off is fetched at once.

**Fix.** A reply that is passed on gets the same 32 steps as the follower's own. A batch that needs more is claimed again after each reply. Pushes still get none, since a cheat sets their pace.

**Found beside it.** `Source.Expect` made a pushed batch the only claimed tip of its chain. A push that a probe's reply had overtaken so lowered the claim, and that reply could pass for read too soon. No run showed this. Unread tips now stay claimed.

**Tests.** `TestAFollowerTakesABatchFromSealedIntervalsAsSoonAsItsLeader`, `TestABatchThatIsNotReadyIsFetchedAgainThoughAReplyHasLeftItOut`, `TestALatePushTakesNothingFromAClaim`. Each fails without the fix. The drill cannot tell: it passed with that seed before the fix too.

**In the campaign.** Seeds 65002339 and 66000154 ended with rows at only one replica, which the other listed as gaps. The first passes at later commits by chance. At `25d72119` its follower had dropped such a batch 3 s before. In both, the rows were on their primary alone, and had no receipt.

The first guess is mended too: a batch that another replica has entered stays claimed through later replies, until it has come, is asked for in vain, or the node restarts. So a query waits for it. `TestAReplyTakesNoBatchOffTheClaimThatAnotherReplicaHasEntered`.

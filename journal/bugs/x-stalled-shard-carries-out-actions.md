# A stalled shard carried out actions that had been given up

**How it showed.** A model tester of the clients paused one shard's processes. A revocation, a retirement and a note, sent through another shard, each failed. All three took effect when the shard woke.

**Cause.** The call between shards had neither [guard against a stall](../alarm-rules.md): it was sent without `Expect: 100-continue`, and was not refused just after one.

**Fix.** The four calls that carry an action have both guards. Their error says that an action which had begun may still take effect.

**Cost.** One more round trip between control processes for such an action. The Go client has a new method, `DoAction`.

**Tests.** `TestAnActionThatAnotherShardHasGivenUpNeverReachesAStalledProcess`, `TestJustAfterAStallOnlyAwaitedActionsAreTaken`.

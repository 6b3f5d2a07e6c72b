# An action was listed before it was confirmed, and went with its only disk

**How it showed.** In campaign seed 10104220 the only control process listed an acknowledgement 4 ms after it was given, and lost its disk in that instant. The acknowledgement never came back. The campaign found it.

**Cause.** A process shows an action once that is on its own disk. A trace shows that the record was handed to three narrow links, and reached no holder. The operator had no confirmation, and the repeat was confirmed and kept. So nothing that was confirmed is lost, but someone else may have seen the action in a list.

**Not built.** Hiding the action from the log alone would leave it in the alarm. Holding back its whole effect until a second disk has it would change how repeats, clears and orders in turn are judged, and a lone replica could show no acknowledgement while storage is out.

**Fix.** The operator log marks the action as `pending` until it is confirmed, or until a holder or a replica is seen to have it. Rules and tokens are marked in the same way. The marks are on the disk, so a restart in an outage keeps them.
To work them out from the holders' claims instead would have marked years of confirmed actions after such a restart. The checker no longer demands an action that was only ever shown as pending.

**A mark that stuck.** The recorder's `unseen-floods` (seed 61207) then found a confirmed acknowledgement that one process marked for good. A process keeps what other shards have listed, by content, so it kept the marked copy beside the confirmed one. The mark is no longer part of that key, and a confirmed copy wins.

The first version left another shard's confirmed action marked for good, since a relayed list is a union. Nine drills showed that.

**A frozen disk.** A model that read the code saw that the mark went once a replica had the same records, even if only in memory. A test showed that for a storage node's claim too.
A replica now says when it has records that are unsynced, and a storage node claims a record only once that is on its disk. `TestAnActionIsPendingWhileOnlyAFrozenDisksProcessHasItToo`.
A model that tested the operator's tools showed the same on real processes, and that the stalled replica listed the action unmarked. A replica now marks what it is sent until storage has it, or both control disks do. At first its own sync was enough, and the next model tester stalled the sender's disk instead: `TestAReplicaMarksAnActionThatItsTakerHasYetToSync`. It does not mark what it fetches, which may be years old, but a stalled disk marks its whole list after 3 s.

**Open for what it fetches.** Marking that too was tried, and taken out. Nothing in a fetched record says whether it was confirmed, and the taker's word may have come before it. In a test, a replica then marked an action that had been confirmed a minute earlier, for as long as storage and the taker were out. `TestKnownIssueAReplicaDoesNotMarkAnActionThatItHasFetched`.

**A mark that came late.** That left a confirmed action marked at the replica for up to a heartbeat, so an operator could see `pending` after the reply had said otherwise. CI found it: `TestAnAcknowledgementThroughOneControlReachesAll` failed in 21 runs of 150.
The test was right, and is unchanged. The taker now tells its replicas before it replies, on the stream that carries its answer to a later list's look. `TestAReplicaHearsOfAConfirmationBeforeALaterLookSettles`.
If that word is lost with the link or the taker, the look asks the holders, and the mark stays only while none of them is in reach.

**Cost.** One small write for each action, and one small message to each replica. An alarm does not repeat the mark: if its acknowledgement is lost, it asks again.

**Tests.** `TestAnActionThatCanGoWithItsOnlyDiskIsListedAsPending`, `TestRecordsAndRevisionsArePendingOnlyUntilASecondDiskHasThem`, `TestAPendingActionIsStillPendingAfterAPowerCut` and `TestARelayedActionIsPendingOnlyUntilAReplicaShowsItConfirmed`.

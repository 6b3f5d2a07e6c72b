# N3: one node's replies hung both replicas

**How it showed.** A reply to a probe that named 65,536 logs held the process's lock for seconds, so no subregion was answered.

**Cause.** Nothing bounded a storage node's message but the 4 MiB of a frame, and `Advanced` compares each log with each.

**Fix.** `message/bounds.go` has every size that a node may send, and `control/door.go` applies it before the lock. A message beyond a bound is dropped whole, so the node's earlier claims stand and its probe stays unanswered.
The simulator fails a run in which an honest node exceeds one.

**Cost.** None for an honest node.

**Tests.** `TestAReplyThatNamesTooMuchIsNeitherKeptNorTakenForAnAnswer` and `TestTheLargestHonestMessagesAreWithinBoundsAndNoLargerOnes`.

**An independent try** read the decoder for messages of two kinds at once, which would pass one kind's bound. It takes none. Undoing the fix fails its test.

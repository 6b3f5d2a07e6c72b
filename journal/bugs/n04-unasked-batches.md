# N4: unasked batches made distant nodes seem down

**How it showed.** One node sent 30,000 copies of a batch every 2 s. Honest nodes' replies waited behind the signatures, and were late.

**Cause.** Every batch in a message was verified first, on the goroutine that reads all links.

**Fix.** The door lets in only the reply to the fetch that is awaited, cut to a portion, and only a primary's push of its own log. A node can have itself asked at will, so batches that bring nothing new are rationed too. Beyond that a fetch counts as declined, and is sent again.

**Cost.** A push or a reply takes the lock twice. New batches are not counted, so a refill is as fast as before.

**Tests.** `TestOnlyBatchesThatWereAskedForReachTheSignatures` and `TestABacklogOfHoursIsNotHeldUpAtTheDoor`.

**An independent try** at frames of every long kind found that 4 MiB of batches with empty entries took 99 MB to decode, before the door saw them. A frame with a batch that begins beyond a portion is now dropped unparsed: `TestBatchesBeyondAPortionAreNotDecoded`. The worst other frame tried, a note of revisions, took under 50 ms.

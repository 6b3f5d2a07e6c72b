# A hand-over to a full flash counts drops twice

Open. **Found by** a model that read the code.

**How it shows.** Only in a test of the flash. One with 52 readings is copied, and the copy then fills and drops them. The hand-over from the old one brings them back, and they are dropped again: 390 are held or dropped, of 338 taken.
That takes an outage which fills the flash between a move's copy and its hand-over. No reading is lost by it, and no answer is wrong.

**Cause.** A flash keeps the number of its drops, and not their periods. So a hand-over cannot tell a reading that the new flash has dropped from one that it never had.

**Tried.** If the new flash has dropped more than the old one, bring no ordinary reading that is older than all that it holds. The count was then right, at 338. But 10 readings that only the old flash had were lost and uncounted, even where the new one had drained and had room.
That trades a wrong count for a loss, so it was not kept. An exact count needs a list of what the copy had, kept until the hand-over, and a new mark on each reading that comes back.

**Test.** `TestKnownIssueAHandOverToAFullFlashCountsDropsTwice`.

# A sound replica was `unavailable` for a segment that nothing rested on

**How it showed.** Campaign seed 55100368 ended with a part `unavailable`, minutes after its last fault: the replica had "not yet read all the sealed history".

**Wrong guess.** That a fetch was stuck since the rekey of the other replica. A trace showed one unread segment, whose entry had come 0.3 s before the query, and whose fetch was under way.

**Cause.** A horizon names the date of the last segment that it rests on, and a replica needs every segment up to that date. A segment was dated when it was drafted, but is filed only once all its holders have it.
This one took 12 s over a satellite link. Later segments were filed first, and a horizon rested on them. So it counted as needed from the moment that anyone heard of it, though no batch had been deleted for it.

**Fix.** A segment is dated when it is filed. A horizon rests only on entries that are 10 s old, so a replica has that long to fetch any that it needs.

**Cost.** None. Nothing that is stored changes its form.

**Test.** `TestASegmentThatIsFiledLateMakesNoPartUnavailable`.

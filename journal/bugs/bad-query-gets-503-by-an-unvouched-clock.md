# A query that matches no sensor got 503 from a sound replica

**Found by** the drill `clock-in-outage`, with seed 88104, on a starved machine and again on idle cores.

**How it showed.** A query for a sensor that does not measure its kind got 503, "no other server vouches for the clock", with the true cause after it. That breaks P18.

**Cause.** To a machine that has just woken, a fair window begins in the future. So every 400 for a window that reached the present waited for another server to agree with the clock. In the drill, storage was cut off and the twin's clock was 40 days fast, so none could.

**Fix.** Only a refusal that a later clock might not give waits for that: a window that begins after the present or is too short for `latest`, or a filter that only subregions yet to begin can meet. Any other is 400 at once.

**Cost.** None. Those few still get 503 while nobody vouches, since the process cannot know that they are bad.

**Tests.** `TestAQueryThatIsBadAtAnyTimeNeedsNoWordAboutTheClock`, `TestAWokenReplicaCallsNoFairWindowShort`.

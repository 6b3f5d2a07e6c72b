# A query that matches no sensor got 503 from a sound replica

**How it showed.** Once in the drill `clock-in-outage`, with seed 88104 on a starved machine. A query for a sensor that does not measure its kind there got 503, "no other server vouches for the clock", with the true cause after it. The recorder counts that against P18.

**Open.** `httpapi/clock.go` turns such a refusal into 503 while the clock is unvouched, since it may be due to the clock. Why it was unvouched just then is not traced, and no fix was tried.

**Test.** None.

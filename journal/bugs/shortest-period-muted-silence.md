# A period of one second muted every silence alarm

**Found by** a model that tested the core, with settings far from their defaults. 0.5.0 does the same.

**How it showed.** With `period: 1s`, a whole subregion drowned, and no alarm came in 390 s. With 1.5 s it took 24 s.

**Cause.** A process that had not looked at a subregion for over a period took itself to have been held up, and began to count silences afresh. It looks once a heartbeat, which is a second and a little.

**Fix.** It takes three heartbeats at least.

**What failed.** A test in the simulator passed without the fix, since its timers are exact. The bench can now run them late.

**Cost.** None with a period of 3 s or more.

**Test.** `TestTheShortestPeriodMutesNoDrowning`.

# In an outage, a restart let a second flood pass under the first one's acknowledgement

**How it showed.** A flood was carried out of an outage and acknowledged. Nothing was carried for four minutes, the replicas were restarted in turn, and a second flood came. The alarm asked only after the repair. A model tester of the fixes found it, on real processes.

**Cause.** How long a standing rule had been quiet was only in memory, and was dropped at each start or pause.

**Fix.** A process that wakes goes through the ledger's windows since the last ask, for an hour at most, and notes the quiet as it would have then. Carried digests are on its disk.

**Cost.** One pass over that time for each standing rule. A replica that missed 3 minutes of a flood's digests takes them for a quiet, and asks once more.

**Test.** `TestARestartForgetsNoQuietBetweenTwoCarriedFloods`.

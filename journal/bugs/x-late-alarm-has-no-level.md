# A late danger alarm was level 0 in the metrics

**How it showed.** An open `late` alarm at `action` had `levee_danger_level` 0, so the dashboard showed no danger. A model tester of the clients found it, on real processes.

**Cause.** The gauge counted only rules that stand now.

**Fix.** It gives the level of any open danger alarm.

**Cost.** None.

**Tests.** `TestALateAlarmHasItsLevelUntilItIsAcknowledged`.

# An alarm that late readings opened again was not told as `opened`

**How it showed.** Late readings joined a closed alarm, and opened it again at `action`. The webhook got `spread`. A receiver that opens a page only on `opened`, as the manual's table allows, had closed its own for good. A model tester of the clients found it, on real processes.

**Cause.** Only an alarm that was new got that event.

**Fix.** So does one that had closed.

**Cost.** Such an event was `spread` or `grew` before. A stored alarm with one is told again from there after the upgrade.

**Tests.** `TestALateAlarmClosesWhenAcknowledgedAndAsksAgainOnlyIfGraver`, which had pinned `grew` against the manual.

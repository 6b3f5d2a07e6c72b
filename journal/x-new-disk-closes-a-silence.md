# A replica on a new disk closed the alarm for sensors that were still dead

**How it showed.** Five sensors drowned side by side. Once their last readings had expired, a replica got a new disk, and closed their alarm for both. A model tester of the core found it, on real processes.

**Cause.** A ledger that never read their last reports knows neither where nor when they fell silent, so they were no cluster. That was taken for the end of the trouble. Unread segments did the same.

**Fix.** No silence alarm ends while history is unread. One that is older than the history that is left does not end while a sensor near it owes slots and has never been heard.

**Cost.** A sensor that never worked can hold open a silence alarm that is older than the retention, until it is retired.

**Test.** `TestAReplicaThatNeverReadTheDrownedSensorsKeepsTheirAlarmOpen`.

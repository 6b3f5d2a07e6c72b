# A replica on a new disk closed the alarm for sensors that were still dead

**How it showed.** Five sensors drowned side by side. Once their last readings had expired, a replica got a new disk, and closed their alarm for both. A model tester of the core found it, on real processes.

**Cause.** A ledger that never read their last reports knows neither where nor when they fell silent, so they were no cluster. That was taken for the end of the trouble. Unread segments did the same.

**Fix.** No silence alarm ends while history is unread. One that is older than the history that is left does not end while a sensor near it owes slots and has never been heard.

**Test.** `TestAReplicaThatNeverReadTheDrownedSensorsKeepsTheirAlarmOpen`.

## A sensor that never worked held the alarm open

**How it showed.** A cluster came back, and its alarm stayed open for good, because one sensor nearby had never been heard. That took an alarm older than the retention, or any lost segment of the subregion. It was found by reading the fix.

**Fix.** The record that opens a silence alarm lists its bystanders: the sensors around that have never been heard, and those silent for over 40 minutes unless they make a cluster alone. They hold nothing open.

**Cost.** One optional field in that record. An alarm that an earlier release opened, or that opened while history was unread, has no list, and is held until the sensor is retired.

**Tests.** `TestASensorThatWasSilentLongBeforeHoldsNoSilenceAlarmOpen`, `TestOnlySensorsThatMakeNoClusterAreBystanders`.

# A reading was judged where its sensor had since walked

**How it showed.** With no attacker, a boil over a storage node swallowed 60% of reports. In one run of 24, the relay test accused that node after 16 minutes. A model found it while measuring [another change](boil-allowed-for-twice.md). The earlier runs had been too short.

**Cause.** The test took a reading's place from its sensor's latest report. Notes come up to a period later, and by then a sensor may have left the water. Its loss was then held against the weather of dry ground.

**Fix.** The place is the reading's own, if any sending of it has arrived. Otherwise it is still the sensor's last.

**Tried, and not kept.** To count the spots beside a patch as part of it also ended this alarm. But at a flood's front, the slowest attack by 3 relays then took 34 drops to find, and not 26.

**Cost.** None showed in 24 attacks at a front.

**Tests.** `TestAReadingIsJudgedWhereItWasTakenThoughItsSensorWalksOn`, `TestSensorsThatWalkOutOfSuchWaterAccuseNobody`.

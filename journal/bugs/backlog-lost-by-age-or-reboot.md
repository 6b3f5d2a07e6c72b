# A backlog was lost to age or a reboot

Sensors kept readings without a receipt in memory, and for four hours. After five hours without power, 7 of the first 1,036 arrived. Reboots in a 40-minute outage left 184. The labels stayed true,
and the manual allowed both, so no test failed.

Readings are now in [flash](../sensor-flash.md) from when they are taken. `TestEveryReadingOfFourteenDaysArrivesThroughReboots`, `TestABacklogOutlastsReboots` and `TestABacklogOutlastsTheProcessOfItsSensors` hold that.

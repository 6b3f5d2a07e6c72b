# A starved machine said that living sensors had stopped

**Seen:** `peak` with 400,000 sensors overloaded its machine, and the checker found two silence alarms false.

**Cause:** resends kept the simulated field over 5 s behind, where it discards frames. A sensor lost both its report and its digest while its neighbours' got through, which is just what a drowned one looks like.

**Fix:** a zone that stays behind holds its ordinary resends back, and a control process that is short of CPU says only that sensors are unheard, for their first five minutes. [The collapse](../collapse.md) has the figures.

**Tests:** `TestSensorsFindTheirRadiosCongestedOnlyWhileTheirZoneStaysBehind`, `TestOnACongestedRadioAnOrdinaryReadingWaitsToRideWithTheNext` and `TestAStarvedProcessRaisesASilenceAsSoonButCallsItAStopLater`.

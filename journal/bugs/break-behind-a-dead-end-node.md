# A break behind a dead end node passed for a drowning

With 12 sensors in 120 m and the last node dead, a silence alarm opened about once an hour, and every sensor was alive.

A detour's mass silence alarmed after two slots, because each half of a subregion has its own way out. At an end the whole subregion hangs on one chain, and where sensors are thin that breaks.
In 32 hours a third of them were unheard together 66 times: usually for under 3 minutes, and once for 349 s. So the usual wait of 5 minutes was too short.

There, a sensor beyond the furthest place that is still heard now counts after 10 minutes. No alarm opened in 48 hours. The price is that a real drowning there took 2 to 10 minutes in six runs, where it had taken 80 s to 5 minutes. The `node-down` alarm is open meanwhile.

`TestABreakBehindADeadEndNodeDrownsNobody` and `TestSensorsThatDrownBehindADeadEndNodeAlarm` show both sides.

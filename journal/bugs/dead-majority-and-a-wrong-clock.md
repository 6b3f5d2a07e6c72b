# With a wrong clock, a dead majority muted drownings and floods

**Found by** a model that tested clients and alarms.

**How it showed.** The only control process was 10 s slow, and 60% of the sensors drowned: no silence alarm opened. With 72% dead, a process that restarted with a wrong clock raised no danger either.

**Cause.** While the clock is wrong, the date is held against the newest slot that most of the roster has reported. That stops when most die. Silence was not judged while the date was ahead of it, and after a start the date did not go beyond it.

**Fix.** The date follows the other servers as far as most of the sensors that were *heard lately* have come. Silence waits only while reports keep coming and the date is a period ahead of the newest. Deleting still takes most of the roster.

**Cost.** A captured sensor that dates its reports ahead can undo that wait. If the clocks also race, a silence alarm may then be false.

**Tests.** `TestAWrongClockMutesNoDrowningOfMostSensors`, `TestDeadSensorsDoNotStopThePresentOfAProcessWithAWrongClock`.

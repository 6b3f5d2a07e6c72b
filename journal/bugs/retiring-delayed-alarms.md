# Retiring dead sensors delayed the next alarms

**How it showed.** With 24 of 100 sensors left, five drowned and had no alarm in 240 s, where 0.5.0 took 76 s. With 4 left, nor had a node's dead radio, where 0.5.0 took 9 s. A model that tried to break the fixes found it. No release had it.

**Cause.** [Counting the sensors in service](planned-sensors-mute-alarms.md) also gave a thinned subregion the waits of a sparse one. The radio's wait had no bound: hours with one sensor, and a division by zero with none.

**Fix.** Both waits go by the planned density, or the present one if that is higher. The radio's is at most ten minutes, as the manual said. Shares and wording still go by the sensors in service, and so does the wait for sensors behind a break in a detour, whose node has its own alarm.

**Cost.** As in 0.5.0, sensors that walk out of contact in a thinned subregion can alarm. The alarm is true: it calls them unheard, or the subregion unavailable. A late alarm for a breach is worse.

**Test.** `TestRetiringTheDeadDelaysNoAlarm`.

# An alarm kept a stale reason, or a future date

**Found by** a model that read the journal: both were left over from earlier fixes.

**How it showed.** A `node-down` alarm for several spells said "unavailable" for two minutes after the last. After [all clocks ran fast](alarms-dated-ahead.md), alarms kept their future dates where no sensor was heard.

**Cause.** Nothing was recorded between the last spell and the end. Only a subregion's own sensors could vouch for the date of its records.

**Fix.** Five seconds after a spell, the alarm says that the subregion is available again. Any subregion of the shard can vouch for the date, unless the subregion's own sensors have reported for a later one.

**Cost.** One more record for each such alarm.

**Tests.** `TestAnAlarmForSeveralSpellsSaysWhenTheLastIsOver`, `TestAlarmsGetTrueDatesWhereNoSensorIsHeard`.

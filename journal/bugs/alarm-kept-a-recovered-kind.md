# An alarm about a control process was called `node-down`

**Found** by the drill `quorums` with seed 77502, which broke P49. A storage node and control 1 failed within 5 s, and so were one alarm. The node came back, and for 30 s the alarm was a `node-down` in no subregion.
No `control-down` was open, in the list or in `levee_alarms_open`.

**Cause.** An open alarm's places and reason went by its open episodes, but its kind by all of them.

**Fix.** The kind goes by the same episodes as the places. A closed alarm is `node-down` if any part of it was.

**Cost.** Webhook ids still follow from the old kind, so that an upgrade posts nothing again. A replica that runs 0.5.0 sends such an event with that kind.

**Test.** `TestAnOpenAlarmHasTheKindOfWhatStillStands`.

**The checker** names an alarm by kind and place, so it took the change of kind for a forgotten alarm, in campaign seed 2 and in `TestARevokedSensorIsExcusedOnceNoReplicaCanReadOnUnawares`. It now knows a `control-down` that has subregions as the `node-down` that it was. Each of those subregions, and the acknowledgement, must still be shown.

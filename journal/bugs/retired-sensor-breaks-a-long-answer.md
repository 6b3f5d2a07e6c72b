# A retired sensor's late readings broke off a long answer

**Found by** a model that checked a record against the promises.

**How it showed.** The sensor was heard again while the rows were being sent, and the answer was cut off.

**Cause.** Rows that arrive late are left out if the head has their slots as gaps. An excused slot is no gap, so its row changed the count.

**Fix.** Parts also name their excused slots, which are left out in the same way.

**Tests.** `TestALongAnswerLeavesOutTheLateReadingsOfARetiredSensor`.

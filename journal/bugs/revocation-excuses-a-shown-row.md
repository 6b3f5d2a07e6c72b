# A revocation could excuse a row that had been shown

**Found by** a model that read the code, as the [earlier fix](x-revocation-takes-a-row-back.md) says.

**How it showed.** It was never seen. A replica that is unaware of the order can show a row that a captured sensor has dated ahead, and die.

**Cause.** The slots were excused once every primary had the order, even if its taker had missed its turn to read the logs again.

**Fix.** Without that second reading, nothing is excused until every control process has the order.

**Cost.** If a control process and a nearby node are both out at a revocation, the sensor's slots are gaps until that process is back or replaced. The node's return used to be enough.

**Tests.** `TestARevokedSensorIsExcusedOnceNoReplicaCanReadOnUnawares`.

// Package office keeps a control process's records: alarms, operators' actions, orders and revocations.
// It writes them to the subregions' office logs, says when each is on enough disks to be confirmed,
// and withdraws those that turn out to have come from an ended token or a lost network.
//
// # Revoking a sensor
//
// A revoked sensor's later slots are excused for good. A band or second version that it had dated ahead, into those
// later slots, is no gap and raises no doubt, and the danger rules pass over such a reading. Whatever it claims
// afterwards is ignored, whatever time it gives, though other sensors' digests that it carries still count.
//
// What was logged before stays. "Before" is a position in each log, taken after fresh replies from the storage
// nodes. So the order is refused with 503 while those logs cannot be read to their end, since they may hold readings
// that it would drop. A replica that hears of the order late may have shown later readings. Those stay too. The
// replica that took the order reads the logs once more for them before it confirms, also after a restart. If a
// storage node is out then, it lists those that it lacks as gaps until the other has told it.
//
// So slots are excused only from when every control process has the order, or every storage node near the sensor.
// That takes a round trip or two, unless one of each is out. Until then the sensor is locked out, and its slots are
// gaps. The command names each control process that has not confirmed the order.
//
// # Rekeying a storage node
//
// A thief can sign a batch with any number and date. So the control center reads each backup to its end once that
// backup knows of the rekey, and pins what it holds. Under the old key, only what is pinned counts. A backup that
// was cut off is read when it returns, so none of the readings that it confirmed is lost. Nothing under a replaced
// key accuses anybody, and proofs verify as before.
package office

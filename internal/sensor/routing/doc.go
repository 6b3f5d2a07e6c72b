// Package routing carries reports to storage nodes over several radio hops, and
// receipts back. It holds the formats of frames, a sensor's Router and a
// storage node's Gateway. Nothing on the air is trusted here: reports and
// receipts are authenticated end to end, and the mesh only bounds the harm
// that a false frame can do.
//
// # Stale beacons and long hops
//
// Where sensors can cross a radio range in one period, a beacon soon goes stale. One that has strayed from its
// course then sends a new one, if a hop of its own has failed or a neighbour has used half its budget. Senders there
// also avoid a neighbour that has gone far since its beacon, has failed to answer since, or is about to leave their
// reach.
//
// Links get worse towards the edge of range, and nothing tells the sensors so. Each learns from the beacons that it
// misses which length of hop works well, and prefers hops of that length.
//
// # A thin place
//
// At a thin place even first tries can be too many. A relay that is spending too fast then refuses some that have
// no riders, and the reading comes a period late as a rider. It also marks the receipts that it passes back, and
// for three periods their sensors make no quick resends of ordinary readings.
//
// # Choosing a hop
//
// There are no routes to maintain. With each reading a sensor broadcasts a beacon, which gives its position,
// velocity and load, so neighbours can tell where it is until the next one. The plan says where storage nodes stand.
// A report goes to the primary of the subregion where the reading was taken, wherever the sensor is by then.
//
// A sensor picks a neighbour that is nearer to the destination. It avoids one that is more loaded than the rest, has
// just failed to acknowledge a frame, or has taken reports that got no receipt. A resend must go another way at
// every hop. When a link fails, the sender tries up to five neighbours and then drops the report, and the origin
// resends it. Relays remember each report for 10 s, or 20 after a note, so that its receipt can retrace the hops.
//
// # The transmit budget
//
// A sensor may send for 1% of any five minutes. As it nears that, it sheds traffic in this order: repeated digests,
// extra witness records, ordinary reports that it relays, alarming ones that it relays, and its own ordinary
// readings. It never holds back an alarming reading of its own. Resends stop sooner than first tries, and its
// beacons tell the neighbours what it refuses.
//
// # What routing owes the detector
//
// Both of the detector's statistical tests hold urgent reports against ordinary ones, so honest relays
// must not treat them worse. No sensor gives up an alarming first sending without every try that an ordinary one
// would get. A relay that is short of budget may refuse resends and couriers' reports, but it then says in its own
// reports that it is shedding, and the tests stop counting such sendings there.
package routing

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
// At a thin place even first tries can be too many. A relay that is spending too fast then refuses some, those with
// riders last, and the reading comes a period late as a rider. It also marks the receipts that it passes back, and
// for three periods their sensors make no quick resends of ordinary readings.
package routing

// Package sensor is the protocol that every sensor runs. Each period it takes
// a reading, broadcasts its digest, and sends it to storage together
// with the digests that it has witnessed. It keeps the reading in flash, and sends it
// again by other ways, until a receipt comes back.
//
// # When a backlog is sent
//
// Riders fill the spare room of each fresh ordinary report. A fresh alarming one takes none, except on a crowded
// detour in a flood. The rest leave in packs of their own, about every 20 s, to the nearest holder. Alarming
// readings go first, and then the newest. While nobody answers, such packs slow to one in ten minutes, and nothing
// rides. Readings from a subregion that the sensor has left cannot ride, so after three lost packs, relays put
// theirs ahead of other resends.
//
// A rider leaves its witness records behind. The sensor keeps up to 1,024 of those of alarming readings and pleas,
// and sends them with later reports once its backlog is through.
//
// # Detours
//
// Sensors tell from the plan, and from the answers that they relay, whether the detour is crowded.
//
// Subregions that were added together back each other up, so the two sides of a growth count as ends. If the two
// outermost nodes at any end are both dead, one backup is left for both, and some of the outer subregion's readings
// wait for the repair.
//
// # Trains
//
// A digest boards once its reading has had no receipt for 8 s. A train leaves in each direction every 4 s, on a
// timetable that follows from the plan and GNSS time, and takes about 3 s for a subregion. All senders favour the
// same relays for one train, and others for the next. So digests gather into shared frames, called wagons, and the
// load moves from relay to relay. Each digest goes a second time, by other relays.
//
// Where sensors are thin, a train waits at a break in their chain, for up to 6 minutes in all. Nothing tells a
// sensor that its digest has come out. So while no node answers, it repeats each digest once a minute for four
// minutes, and after that in laps through all those of the last 1,792 periods, which is 15 hours by default. Repeats
// use only the first half of any sensor's budget.
//
// A train shows its digests to each storage node on the way, and a connected node sends them to the control center,
// which checks their tags. They go straight to their own shard, even if those in between are down. No node ever
// holds a train, so a captured one cannot stop it. A journey ends at the second connected node, or after 30
// subregions. A tired relay spares itself only the second copies beyond the first.
//
// Relays cannot check a tag, so the origin adds a stamp of 16 bits, each made under another key. Each relay can
// check one bit, so junk is halved at about every hop. When a train is full, the neighbours that brought digests
// take turns, and so do the subregions.
//
// A train of its own calls the roll of the living about once a period: see package routing.
//
// # Limits of trains
//
//   - The keys for stamps cannot be replaced, and captured sensors may pool them: 36 know about 14 of the 16 bits. A
//     network that an earlier release made has no stamps.
//   - A control process fetches the carried digests that it missed from the others, which keep those of other shards
//     for a day.
//
// # Resends
//
// A sensor keeps each reading until it has a receipt, which no relay can forge and the primary cannot make alone. It
// never resends before the receipt could have come.
//
// An ordinary reading goes to the primary about every 2 s. At the third try its digest is broadcast again, which is
// called a plea, and from the fourth it goes to a backup too. A backup's custody note stops the quick tries, since
// the reading is then in answers. After 16 s the reading joins the sensor's backlog.
//
// # Wait notes
//
// A node that will answer late says so, and is not sent that report again. In a flood, a primary's note also leaves
// only one sending to a backup. After a backup's note, the reading goes to the backlog. If the backup takes custody
// instead, an alarming reading goes to the primary twice more, since the detector needs that to name a primary that
// drops readings.
//
// # Packs
//
// Most of a hop's airtime goes on the wake-up, the headers and the receipt. So the backlog travels in packs: a
// report, followed by older readings of the same sensor and subregion. Each such rider takes 13 bytes and has its
// own tag. The storage node restores it to an ordinary report, so logs and proofs know no packs. A pack gets one
// receipt, the XOR of its reports', which holds only if every one of them is on two disks, unchanged.
//
// Every report also lists the bands of up to four earlier readings that no node is known to hold. A band settles
// every query that it lies outside, so a query with a threshold is complete sooner.
//
// # Crowded detours
//
// The relays beside a backup have room for half of another subregion's reports. A detour is crowded if it must take
// more, as at an end of the levee or beside a second dead node, or if there is a flood. A sensor there gathers three
// ordinary readings and sends them together, so they are rows within about a minute. An alarming reading never
// waits.
//
// # Alarming readings
//
// The origin hurries an alarming reading, since it alone knows whether a receipt has come.
//
//   - Lanes. Relays fall into three lanes by id. Each sending keeps to one lane where it can, so consecutive
//     sendings share no relay. A period's readings start in all three.
//   - Couriers. The origin sends its beacon again, as a unicast, to neighbours from the other lanes. They send the
//     digest at once in a report of their own.
//
// Two couriers go with the first sending. Without a receipt the reading goes again after half a second, and to a
// backup after one. In a flood, couriers would jam the air, so a sensor that hears many alarming digests asks for
// one only when a sending has gone unanswered.
package sensor

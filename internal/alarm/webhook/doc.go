// Package webhook delivers alarms' notices to a URL, each at least once, signed
// as Standard Webhooks describes. It keeps no queue: it asks again and again for
// every incident's story, and sends what it has no record of having delivered.
//
// # The URL
//
// The URL of levee up --webhook belongs to the network. Give the flag to any control machine: the last start that
// changed it counts, for every replica and for one that replaces it. It reaches the others once a storage node is
// in reach. The URL also stays when the network is resumed or restored, but a copy that you restore with --practice
// posts nothing. Once the URL has been changed as a setting, the flag takes no other URL, and none holds only for
// that run. If the URL is a secret, put it in LEVEE_WEBHOOK, since other users of the machine can read a flag.
//
// # Repeats and corrections
//
// A replica on a new or copied disk cannot know what it said before, so it says once more how each alarm stands that
// is open or closed in the hour before. An alarm that was announced ends with closed or merged, even if late records
// give it another id. After such a correction, each replica may tell the alarm's further events under ids of its
// own. An alarm may go on in another shard. So while no process of a shard answers, closed, eased and acknowledged
// wait for every alarm within two subregions of it, unless a later event asks for attention. A replica holds them
// for all alarms if its twin may still reach that shard, and leaves them to the twin.
//
// # Delivery
//
// A replica whose clock is known to be wrong takes the timestamp from the other clocks, and tries its own in turn
// while the receiver rejects the event. If only one node's leap says that it is wrong, its own comes first.
//
// An event that the receiver objects to with 400, 409, 413 or 422 lets its alarm's later events pass after 2
// minutes. It is then tried every 2 minutes, and once it is accepted the alarm's last event follows it again.
//
// # After a lost disk
//
// A lost disk, process or network may have announced an alarm that nobody else can close. So after a new disk, a
// rekey, a removal or a restore, a replica posts a closed event with "open_alarms": {"as_of": TIME, "ids": […]}.
// Close every alarm of that network whose raised is before as_of, and whose id is not listed. The event's own alarm
// is only a stand-in. It waits until every control process is up and all records are in reach. A replaced process
// that comes back posts nothing, once another has refused its token.
package webhook

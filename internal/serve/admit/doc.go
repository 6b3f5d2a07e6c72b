// Package admit shares a server's cores and memory between clients: those on
// duty first, the rounds of streams before queries, and fairly within each of
// those lanes, first among districts and then among the clients of each.
// No lane can take everything from another.
//
// A request holds a seat from start to end, a core only while it computes,
// and memory for as long as it keeps an answer. It holds no core while it
// waits for a storage node or for its client to read.
//
// # What a client sees of overload
//
// Shares guard against mistakes, not attacks: the holder of a token can take several by varying its User-Agent.
//
// Load changes no label, but for one case: if fewer than half of a wide query's shards are overloaded, only their parts
// are unavailable. A refusal comes at once, with the type urn:levee:overload. A client that takes no byte of its
// response for 10 s, or of a long answer for ten minutes, is disconnected, and sooner when memory is short. A client
// that keeps asking before Retry-After is up may wait up to 8 s for each further refusal.
//
// A query that has queued for a core, and then finds that others' answers fill the memory, waits up to 10 s for it.
//
// A process that is short of CPU keeps it for the readings. Queries then wait or are refused, open streams and
// those on duty last, while alarms, status and actions go on. levee_shedding is 1 until about 10 s after the load has gone.
// With cores to spare, queries still wait if they have kept new readings from the ledger for a quarter of the time.
//
// The header Levee-Load says busy while queries wait for a core. The Go client then shares its queries among the
// shard's replicas for a minute. It says leading while the process probes storage for three or more busy replicas.
// That process answers eight queries at a time, and gives 503 to more unless they are on duty. Open streams go on.
// The Go client then also leaves it out for a second. One that is cut off, or catching up after that, has the same
// limit while a replica is ready. The header says starved while the process is kept from running and a replica is
// not. It refuses nothing for that, and the Go client leaves it out for ten seconds.
package admit

// Package fresh holds the rule on which promise 4 and `complete` rest: a query
// may rely on a storage node only through a reply to a probe that was sent after
// the query arrived, and only once the ledger has read all that the reply named.
//
// It goes by the order of events alone. Times are kept for the caller's timeouts,
// and no amount of time makes anything fresh.
//
// # Probes on a backhaul
//
// On a quick link a probe is repeated after 20 ms, and then more slowly, down to once in 47 ms. On a backhaul, probes
// are spaced by 95 ms and an eighth of the round trip, which bounds their bytes however many queries there are. While a
// reply is late they go twice as often. A primary leaves its newest batch out of a reply until a backup has confirmed
// it, or for 3 s. No receipt can rest on such a batch, so no query need wait for it.
//
// # Wide queries under load
//
// While 6 to 60 queries a second each ask about 64 subregions or more, and some of them overlap, they leave together
// every 80 ms. That begins after 4 s of such load, and ends within 4 s of its end. Queries about all of four shards or
// more leave together however many they are. So do a crowd's, while it keeps those on duty waiting for storage.
//
// # Counting copies
//
// The status counts the holders that are up to date. A new batch gets 3 to 6 s to reach each. A holder does not
// count while a sync of its disk has taken over 8 s. A holder that has been down, restarted or unheard for 3 s
// counts only once a later reply has been read, and all three must then have everything.
//
// # A backup that claims more than its primary
//
// Answers heed a claim at once. Audits, challenges and the alarms about outages and silence heed it once it has
// stood for a second, so that no timing makes it cost them more than it costs the backup. Batches that another
// holder has brought first count as new if the backup has shown that it had them earlier. Time does not count while
// the subregion also waits for its primary, or for batches that the other backup is bringing.
//
// A captured primary can slow an honest backup down, which then looks just like a liar. Only these states give a
// backup longer:
//
//   - The subregion's two logs have 1,024 tips or more: 2 s for each 1,024.
//   - Since the backup last had the whole log, that has changed chain three times or more, or grown on a forked one.
//     Two chains that take turns count once each. An honest primary's log does so only after several starts in one
//     outage: One listing of the tips for each three changes, or write to a fork: 2 s, and 2 s more for each 1,024
//     tips. It can be spent only on listing.
//   - The log has grown by 96 KiB while one fetch waited, which is 20 s at most: 16 s, once.
//
// # The deadline
//
// A node is down once its reply is later than the deadline, its round trip and up to 200 ms for jitter. A captured
// node can pass for a distant one, and make queries that include it wait about 3 s.
package fresh

// Package catchup copies a signed log, with all its branches, from whichever
// peers hold more of it. Pushes make copying quick; this pull makes it certain.
// Storage nodes and the control center both catch up this way.
// Gossip does the same for revisions.
//
// # Rations
//
// A primary's log may grow by 512 bytes a period for each sensor that can come there, and by 10 KiB/s at least. Each
// start begins a chain, which costs 64 KiB. An honest primary keeps within that, so one that keeps restarting logs
// nothing until its starts since the last batch have been up for about 6 s in all. A cheat can add about 0.9 GB a
// day to each copy. Whatever is beyond a ration is dropped, and fetched or sent again later. What the control center
// offers is not rationed, so an empty disk refills at full speed. While a log goes unread, its ration saves up for
// three days, so an outage's backlog is read as fast as the link allows. A control process with a new disk has saved
// nothing.
//
// A cheat's debt outlasts it, even once the node is wiped, by up to a minute for each other control process that
// follows its log. A restart forgives none of it. But once the node has started again, each replica of its shard
// takes its share of the ration meanwhile. That is enough for an honest node, and adds nothing to the debt.
//
// # A backup that claims more than its primary
//
// A backup that claims more than its primary has shown may hold readings that the primary hides, so the subregion is
// unavailable until those are read. The claim is dropped once the backup answers without them, or after 12 s without
// a new batch, which a backup is allowed once an hour.
package catchup

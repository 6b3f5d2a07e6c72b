# N5: tips took memory without bound

**How it showed.** One node made the replicas hold 1.3 GB, or made a leader send a frame of over 4 MiB, which closed the replicas' link.

**Cause.** A listing kept every page, and tips with the number 0 or below a floor count as held, so the next page was always asked for. A tip of one byte in a frame takes 48 in memory. Replies added up, and were relayed whole.

**Fix.** A node's frame is measured before it is decoded. Pages and holdings have bounds, and no tip has the number 0. A leader carries over at most 64 tips of a log.
A listing that outgrows the process's own copy by two pages begins again after 4 s. It is never taken as finished, so giving it up makes nothing `complete`.

**Cost.** A holder with over 2,048 rival tips that have all expired is not read until it has obeyed the horizon.

**Tests.** `TestAListingThatNeverEndsKeepsFewTipsAndIsNeverMatched` and `TestANodesFrameThatWouldSwellIsNotDecoded`.

**An independent try** found that no test failed if the link stopped measuring frames. `TestOnlyANodesFramesAreMeasuredAndAnOversizeOneEndsNothing` now does.

# W10: a replica that was cut from storage called healthy subregions `unavailable`

**How it showed.** It did so for seconds at a time, or for good once a log had over 16 chains. One that could hear but not send answered with the status 200, so no proxy tried the next.

**Causes.** It ignored its leader's audits while one of its own was unanswered, and began another when that failed. It asked only the node itself for a log's tips. And it counted as stranded only if it heard no replica.

**Fix.** A peer's audit always counts. Tips come from the leader if the link is broken or a page is 4 s late, and then count only if they have the node's digest.
A process is also stranded if it has given up a node that its replica leads, while no probe of any node has been answered for a deadline.

**Cost.** None on a backhaul.

**Tests.** The three in `linkless_test.go`, and `TestAPageAtSecondHandCountsOnlyIfItHasTheDigest`.

**An independent try** read the secondhand listing and the rule for a mute replica, and found nothing. Undoing either fails a test.

# A node passed for down while its backlog filled its link

**Seen.** `TestFreshReadingsPassABacklog` failed from `239b9cee` on: three minutes after the repair of a 48 kbit/s link, a healthy subregion was `unavailable`. Nothing was lost, and no `complete` was wrong.

**Cause.** My first guess was that commit's slower offers. But they only moved the moments: the commit before it has as many. The node's link was full for five minutes with its neighbours' logs. Probes queued behind those, and about every 15 s one was late enough for the node to be given up.

**Fix.** A reply gets twice its usual time while the node lacks a long run of some log. The cap of one heartbeat stays, so a captured node gains nothing.

Unavailable answers in 8 seeds, asked every 5 s for nine minutes from the repair:

| Code | In all | After 3 minutes |
|---|--:|--:|
| Before the slower offers | 153 | 7 |
| With them | 146 | 4 |
| **And twice the time** | 117 | 0 |

I first meant to have the test ask over a span, and allow a few failures. That would have hidden this.

**Cost.** A node that dies while it refills is given up later: by half a second at most at its leader, and by a second at a follower, as another model measured. Its link also counts as crowded less readily.
That review found that a guest's pieces of segments grew with the allowance, and so took most of it. They keep the usual one now.

**Left.** Such a link still takes one to two and a half minutes to bring the node's own log. It has a fifth of the rate that the manual asks for.

**Test.** `TestANodeWhoseBacklogFillsItsLinkStaysAvailable`. Without the fix, 5 of its 30 answers are `unavailable`.

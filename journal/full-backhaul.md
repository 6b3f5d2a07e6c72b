# Recovering over a full backhaul

## The problem

Of 1,800 campaign seeds at `877394e`, ten failed, and eight of those on 256 kbit/s or a satellite. Printing each link's bytes by kind of message, its queue,
and each holder's state every 20 s showed the causes. Guessing from the code had not.

## What was wrong

| Seen | Cause | Change |
|---|---|---|
| A queue of 1.9 s while probes said that replies were on time, and the pace rose | The round trip was the quickest reply of the last 10 s, so a standing queue became part of it | Lateness counts from a floor that rises by 5 ms a second. The deadline still follows the short window, so a link that changes stays available |
| Queues of 30 s each way after a subregion was retired | 240 orders were pushed again every second. None was confirmed in time, so the operator repeated them: 1,515 records | Four repeats a second on a backhaul |
| 1.3 MB sent in the first seconds after a pause of two minutes | The node answered every probe and push that had waited | It drops them |
| A node with replies 650 ms late was down for seconds | Probes were spaced out, so the deadline had room for two. It then came back only once replies were under 550 ms | Two spacings more, for going down and for coming back |
| Portions stayed at 2 KiB on 3% loss | Every lost packet halved them | Lateness that a resend explains takes off a sixteenth |
| A portion of 8 KiB on 256 kbit/s | Its first replies had all met a queue | It takes the round trip from the probes |
| A portion of 2 KiB for good on an idle satellite link (seed 511745) | A fetch was sent twice, and the first reply was timed from the second | The same: no reply counts as quicker than that |
| Two holders sent the same 31 KB batch, part by part | They took turns at one chain | Each takes a chain of its own |
| A rebuilt control process lacked old rows after 100 s | Nine tenths of the segments' bytes were evidence, and it read by age | Readings first |
| A wiped node lacked its segments after four minutes (seed 510412) | Each process was fetching evidence from it, and new segments and refills waited for that | Evidence gives way, piece by piece |

Seeds 27, 47, 48, 501265, 501739, 502377 and 502472 pass. With no fault, the simulated p99 of a query's wait is unchanged on all three named links.

## The swamping test

Bounding the modelled queue at 30 s made the attacker stronger by accident: once its queue is full, the first victim of each burst gets all the room,
24 KB/s in place of 7. The test then failed, as did 7 of 16 seeds of its scenario.

| Tried | Seeds of 16 in which a neighbour was `unavailable` |
|---|---|
| The victim stops fetching the flooder's log | 13. Its fetches had taken up the flooder's own uplink |
| The model shares the queue fairly | 7. The queue was not the cause |
| With that, portions that know the round trip | 5 |
| With that, longer to answer when probes are spaced out | 3 |
| The same, with the model as it was | 0 |

I had concluded that the link was physically full and that the test asked too much. It did not: the model and the test are unchanged.

## What is left

Refilling 3 MB over 256 kbit/s takes over four minutes, which is all that the campaign allows (seeds 500206 and 505640). Smaller pieces and the gentler
portions took the segments from 11 to 15 KB/s. Headers, acknowledgements, probes, offers and new batches take about 10 KB/s more of the link's 32.

With shards of one subregion and two replicas, up to eight processes probe a node, and its replies alone take 10 KB/s (seeds 501914 and 501963). A reply names each
moved chain by its hash, again and again until the probe's version catches up. The processes also send an empty node the same segments:
57% more bytes than it needed, in seed 512051. Replies that are shared between processes, or hashes named once, would mend that.

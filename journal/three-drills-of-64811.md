# Three drills that failed with seed 64811

## narrow-site, P191: the alarm came after 26 s

In the record, the site's queries slowed from 0.2 to 0.6 s, but it limped only after 20 s. The alarm came 6 s later. At 0.2 Mbit/s the link can just carry a follower, until the flood grows.

Of three runs with a log of the paths, one failed too. Its site limped after 3 s and stood back. That eased the link, so 4 s later it passed for mended, with words of 76 to 226 ms where 42 to 77 are usual. It limped again after 17 s, and the alarm's 5 s began anew. The first record has no such early spell, so the two share only the link's margin.

I guessed that the drill had struck a follower, since the first lead is a race: site 0 had 5, 7 and 7 of 8 nodes. But a site that was paused beforehand, to make it follow, limped after 4 s, and after 6 s at `fc147cdd`. So nothing points at `2a5c0cf4`, and the first record's 20 s are not fully explained.

## leader-faults-satellite, P63: a row from 2.9 s after the order's date

The twin was dead. The replica that takes a revocation then reads the logs once more before it confirms, and keeps what the twin may have shown (P123). The reading was from 1.5 s before the reply.
The rule counted from the request, which would have such a row vanish. Where the reply names an unreached process, it now counts from the reply. It also allows no reading from after any reply, where a quick one had up to a second.

## short-of-cpu, P62: a revoked token's stream was read for 6.6 s

Its labels were made every 500 ms, and the last of them 0.1 s before the revocation's date. The recorder took the last ten one by one, about a second apart. A server that is behind sends all that waits in one write, after checking the token. So the recorder, with its 800 threads, was behind.
An event is now dated by the kernel's time of the connection's last data. The limit is unchanged.

# A resent reading waits only a second for its batch

To save bytes on the link, an ordinary reading waits 3 s for its batch instead of 1 s. Sensors allowed for that wait after every sending.
Their failover test then failed: the quick attempts, which were laid out to end before the watermark at 18 s, now ran past it.

The table gives the share of readings logged by the watermark while one primary of three is out for five minutes, with sleeping radios.
Each figure is the worst of six seeds.

| Wait for a batch | Primary off the air | Primary ignores reports |
|---|---|---|
| 1 s | 100% | 100% |
| 3 s | 99.83% | 99.60% |
| 3 s for a first sending, 1 s for any other | 99.98% | 100% |

We chose the last. Few reports are resends, so it adds 0.9% to the busiest link's bytes (327 to 330 MB a day, by
`levee sim storm --subregions 4 --set backhaul=cellular`). We did not try to shorten the later waits instead, since a sensor would then
send again before its receipt could have come.

Our first guess was that the test was at fault, because its stand-in for storage still waited 1 s. With the true wait it failed by more.

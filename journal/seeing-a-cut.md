# Seeing a cut from the radio or the backups

A node that was cut from only its radio, or only its backups, stayed `complete` for 9 s. One that could hear but not send stayed so for ever:
it logged every report, and no sensor got a receipt. The test for both was "have I heard anything lately". The bound wanted is 3 s and two
backhaul round trips, with at most 0.1% of healthy parts `unavailable`.

Shortening the wait would not show an outbound cut. Counting resends would, but a resend comes 2 s after the reading and looks like loss.
A link ack proves both directions at once, and every frame of receipts already earns one. So contact is a round trip, and a node that has
had none for half its limit asks for one. The same goes for backups, where a batch's confirmation is the ordinary round trip. Pinging them
twice a second regardless would have cost 1,600 messages a second at full size.

A backup's reply is dated from when its request was sent. That takes the link's delay out of the bound, and a reply that waited out a pause
proves nothing new. The two round trips of allowance are the shortest seen, and at most 1 s each, so a backup gains little by stalling.

## Sparse layouts

Healthy parts `unavailable` in `levee sim storm --subregions 10 --for 15m --seeds 4 --set queries.rate=5 --set layout.sensors=N`:

| Sensors (in range of a node) | Limit of 9 s, or nine reports | Limit that grows as neighbours fall |
|---|---|---|
| 90 (18), at 2.5 s | 0 | unchanged |
| 80 (16), at 2.5 s | 0 | unchanged |
| 60 (12) | not run | 0.016% at 9 s |
| 40 (8) | 0.16% | 0 at 22 s |
| 30 (6) | not run | 0 at 45 s |
| 20 (4) | 2.1% | 0 at 90 s |
| 10 (2) | not run | 0.84% at 225 s |

The first guess was that the limit need only follow the rate of reports. But with few neighbours they all walk out of range together, for
as long as walking takes. With two neighbours on average the node really is cut off for minutes at a time, and the guard is missed.

The default and long layouts had none in 267,145 parts, in both kinds of storm for the default and under 30% loss in 20 s bursts. With
either sleeping radio they had none in 171,409.

## What failed

The first version dropped the old test, for a report within 9 s. A paused sensors process still gives link acks, so its subregion stayed
`complete` until the watermark caught up. Both tests now apply.

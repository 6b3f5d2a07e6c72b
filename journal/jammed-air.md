# Jammed air

## The problem

Three campaign seeds of about 4,000 lacked 9 to 19% of their recent readings, four minutes after the last fault. Each had 360 sensors in 300 m, radios always on,
and a fifth of the pressure readings alarming. Without its faults, seed 503759 left 7% of unicasts unacknowledged. After two minutes without a radio it stayed at
28% collisions for good: both states keep themselves going. Ordinary readings on their third or later sending, and failover, were most of the load.

## The signal

Unacknowledged frames also come from fading, and from a dead storage node, where failover must go on. A frame that never found a clear channel
comes only from a full one: 0.04% of unicasts in the good state, and 20% in the bad.

| In a jam, from 10% blocked in 30 s | Runs of four that stayed jammed |
|---|---|
| Shed spare traffic | 2 |
| Also two next hops in place of five | 3 |
| Also no third sending of an ordinary reading | 4 |
| The second of these, from 4% in a minute | 1, mildly |
| The third, from 4% in a minute (kept) | 0 |

Only a third of the senders saw 10%, since the jam is around the storage node. Doubling the waits between resends was tried once, and the run stayed jammed.

`storm` and `masking` on 12 subregions give the same output as before, byte for byte. In `peak` the time to surface went from 0.96 to 0.97 s at p99.

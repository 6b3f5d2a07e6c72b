# W8: jitter starved a narrow link

**How it showed.** With no fault, a link of 256 kbit/s with 400 ms of jitter left 59% of healthy parts `unavailable` in a simulated flood, and 85% with 800 ms.

**Cause.** The window narrows when packets take longer than the least that was ever seen. The least of three samples was meant to filter jitter out, but on such a link it is later than that by more than the target, so the window shrank to two packets.

**Fix.** The mean step between successive samples, which a standing queue hardly changes, is measured and not counted as queue. The same floods now leave 0.5% and 0.7% `unavailable`, as on a steady link.

**Cost.** A backlog queues a little more: in the link's own test, a probe behind one takes up to 70 ms longer at the 99th percentile.

**Tests.** `TestJitterIsNotTakenForAQueue`.

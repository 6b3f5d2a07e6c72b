# W8: jitter starved a narrow link

**How it showed.** With no fault, a link of 256 kbit/s with 400 ms of jitter left 59% of healthy parts `unavailable` in a simulated flood, and 85% with 800 ms.

**Cause.** The window narrows when packets take longer than the least that was ever seen. The least of three samples was meant to filter jitter out, but on such a link it is later than that by more than the target, so the window shrank to two packets.

**Fix.** The mean step between successive samples, which a standing queue hardly changes, is measured and not counted as queue. The same floods now leave 0.5% and 0.7% `unavailable`, as on a steady link.

**Cost.** A backlog queues a little more: in the link's own test, a probe behind one takes up to 70 ms longer at the 99th percentile.

**Tests.** `TestJitterIsNotTakenForAQueue`.

**On real processes.** One network of 12 subregions on one machine, under load, on the imitated link with 400 ms of jitter: five nodes were cut off for ten minutes in a flood. They were available 34 to 47 s after the repair,
where such a link had needed 350 s. No promise was broken in 20,177 answers, and no stream's label was stale. So jitter can explain the outage runs that failed on separate machines, but whether that rig had any is still unknown. The three named links have not been run again.

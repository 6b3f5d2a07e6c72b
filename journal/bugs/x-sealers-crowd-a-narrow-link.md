# Processes that sealed at once made a node on a narrow link look dead

**How it showed.** In campaign seed 9700627, at `efd434c4`, a node on 256 kbit/s was "down or cut off" for a second, minutes after the last fault. Later commits passed that seed by chance. The campaign found it.

**Cause.** A trace of the node's packets showed three replicas sending it the same evidence at once. Each has its own window, of four packets, which that link takes 150 ms to carry. Together they kept probes waiting for 490 ms. Two shards of two replicas do the same after any outage in a flood.

**Fix.** Only the node's leader fills a window with segments. Any other process has one piece on its way, of a packet's size and one more for each 150 ms that a probe's reply is allowed on that link. It rests if a piece is 150 ms later than that.

**A first try** held back only those that followed a leader. A node that is late has none, so all then sent at full size, and kept it late. A second went by the bare round trip, and so rested for jitter and loss too. Seed 9801407 then sealed late.

**Cost.** A process delivers its segments to another shard's node at about 8 kB/s over a long link, by calculation, and more slowly over a full one. An hour's segment of 200 sensors has 55 kB.

**Test.** `TestProcessesThatSealAtOnceDoNotCrowdANarrowLink`.

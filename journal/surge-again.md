# The surge again

## The questions, written before the runs

[The first run at full size](surge-at-full-size.md) led to five changes, which no run with separate machines has tried, and left the crowd as it was.

1. **Five shards on 25 machines.** Do flooded shards now hold while their links are out, and does the national stream keep its labels? Where does a staff query's time go in the crowd? One machine cannot say, since its load takes the cores that it measures.
2. **25 shards on 109 machines,** once the crowd, the gaps of an outage, the national streams and the probes have changed. How far is each figure of the surge from its target and its floor, and where does the time go now? If it holds, what gives way first under a larger flood and more queries?

## Five shards on 25 machines

`surge` with 1,000 subregions, 40% flooded and seed 30301 at `89591982`, on ten control machines, one for standbys, two gateways and six for storage, of 4 cores each, and six of 5 for the field and the loads. It cost 56 core-hours.

**The run is void from minute 14.** The crowd's load had grown to 16 GB of unread answers, and kept them after the crowd had left. When the links went out, its machine ran out of memory and froze for 80 s, with the sensors of the one wholly flooded shard. The crowd's load now ends when the crowd does.
The first run at full size had the same load on machines of the same size, and nobody looked at their memory.

What still counts:

| | Measured |
|---|---|
| The shard that was three quarters flooded, all through | Time to surface 1.6 to 2.0 s at p99 in the worst minute. The staff's p99 was 260 to 300 ms, and none failed |
| The crowd's minute | Staff 46 ms typical and 461 at p99. [The causes, and what was done](crowd.md) |
| A lost shard | Taken over in 22 s |
| A national overview, typical | 128 ms, over a floor of 10. The Go client had sent the center's requests to control processes, which passed them on |
| The frozen shard, as 80 s of readings and its lost links came back together | Its lock was held all the time, mostly to build gaps for streams, and a query took 5 s. The national stream had no label for 97 s |

No `complete` was wrong and no row false. The checker did report 8,230 breaches of one rule: that a poor control site makes no healthy part `unavailable` in more than a fiftieth of all seconds. The only slow control process was a standby that slept, so it cannot have been the cause.
The examples are dozens of nodes of one or two machines that were late together for a moment, as when a host pauses them. I left the rule as it is.

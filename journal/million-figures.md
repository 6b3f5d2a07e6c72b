# The figures of a million sensors

These are the results and commands of [the second run](million-again.md), with release 0.2.0.

Levee has run with 1,000,000 sensors on 225 machines, under load, attack, lost machines and a partition. No promise was broken and every guard held.
Against 40,000 sensors, a reading cost 0.98 times the CPU and 1.246 times the bytes. The bound for both is 1.25, so bytes have no margin.
This version has not run on more machines than that.

## Sizing

A network grows by shards of 200 subregions, or 40,000 sensors. Each storage node deals only with its neighbours and its shard.
These are the machines of one shard, and what Levee's processes used on the median one (and the busiest) with 25 shards.

| Machines | Cores | Each runs | Cores used | Memory, MB | Sends, MB/s |
|---|---|---|---|---|---|
| 2 control | 2 | One control process | 0.32 (0.45) | 212 (223) | 2.6 (2.9) |
| 3 storage | 2 | 67 storage nodes | 0.27 (0.43) | 610 (621) | 0.63 (0.73) |
| 4 field | 1 | The simulated radio and 10,000 sensors | 0.09 (0.15) | 220 (223) | 0.15 (0.15) |

Memory is PSS, two minutes after the start. A field machine also runs a load, which counts in its bytes alone.

## Figures

| | 40,000 sensors | 1,000,000 sensors |
|---|---|---|
| Machines; processes | 9; 210 | 225; 5,250 |
| Machine faults | none | [below](#method) |
| CPU a reading | 1.43 ms | 1.40 ms |
| Bytes a reading, between machines, answers included | 4,651 | 5,797 |
| Queries a second; streams | 326; 64 | 8,200; 1,600 |
| Answers; stream labels checked | 78,310; 30,716 | 1,967,704; 767,744 |
| Broken promises; missed guards; failed queries | 0; 0; 0 | 0; 0; 0 |
| Query wait p50, p99; p99 of a zone's worst 10 s | 4.9, 23; 145 ms | 5.5, 55; 533 ms |
| Time to surface by stream p99, worst | 0.75, 1.1 s | 0.77, 3.6 s |
| … attacked | 1.1, 1.1 s | 1.8, 3.2 s |
| … node down: p50, p99, worst | | 2.1, 62, 81 s |
| Longest wait for a stream's label | 0.7 s | 1.7 s |
| Lying storage nodes; `suspect` after, at worst | 1; 0.11 s | 25; 0.21 s |
| Healthy parts `unavailable` | 0 | 0.004% |
| A node answers again after the heal, p50, worst | | 4.5, 6.4 s |
| Simulator behind real time p99, worst | 11, 56 ms | 12, 184 ms |

Nearly all the growth in bytes is sent by control processes, which pass parts of answers between shards.
At the larger size a query over every subregion took 0.27 s at the median and 1.0 s at worst, `levee status` 0.16 s, and `levee alarms` 0.3 s for 785 alarms.

Time to surface with a node down misses its target of 5 s. The partition takes five neighbouring nodes at a time, and their sensors' readings wait for the heal.
Such groups also raised 68 `silence` alarms, although their sensors were well.

## Method

Both networks ran side by side, once, on AMD EPYC virtual machines about 1 ms apart, joined by tunnels that use their own cores. The machines' speeds vary by
up to a factor of 2, and the smaller network has few to average over, so the CPU ratio is rough. The scenario is `masking`, with a storage node in each shard that hides readings.
Four minutes of load leave ten-minute windows less than half full, and nothing is sealed.

```sh
levee init masking --subregions 5000 --hosts hosts.txt --record --dir authority \
  --set 'attackers+={kind: hide, subregions: every 200 from 122, at: 1m}'
levee up --host NAME --dir share                     # on every machine
# On each field machine; this one has subregions 50 to 99. `wide` is a copy of `authority`.
levee load --dir authority --for 4m --subregions 42-107 --rate 75 --seed 2 --set everywhere=0 --set streams=15
levee load --dir wide --for 4m --subregions 50 --rate 0.006 --seed 1002 --set everywhere=1 --set watch=0 --set census=0
levee check authority share extra --subregions 50-99 --local --skew 100ms --json > 50.json
# Anywhere.
levee check --merge *.json
levee radio --dir authority
```

The second load asks about every subregion, 0.6 times a second in all at either size.

| Seconds after the start | What happens |
|---|---|
| 25 to 265 | The load. Waits and times to surface cover all of it |
| 40 to 100 | CPU, memory and bytes are measured |
| 105 | A storage machine and a control machine are destroyed |
| 135 to 195 | Five storage machines, with 335 nodes, are cut off together with another shard's control machine |

`extra/truth` has the lying nodes' truth logs, copied from their machines, and the machine faults, written from their recorded times.
Each zone also checks its share of its two neighbours' answers and of all answers over every subregion. Of the 25,100 shares of those, 8 were lost in copying and went unchecked.
In the zones around the destroyed control machine, the [checker](../docs/checking.md) excuses a forgotten alarm from then on.

## Limits

| Limit | Why |
|---|---|
| 16,777,216 sensors, 65,536 subregions, 10,000 machines | Field widths, and the list of machines |
| Queries over every subregion | One process gathers every shard's parts, and an answer has at most [1,000,000 entries](../docs/api.md#whole-or-an-error) |
| Whole-network status, alarms and the console | They ask every shard, and status lists every node |
| Control processes | Each asks every other how it is, once in 3 s, which grows with the square of their number |

# Series, overviews and the latest readings from running summaries

## The problem

Each asker worked these out from the rows. A series of an hour by the minute read 2.4 million, fitted 12,000 rates, and read 640,000 rows again for the last rates. `latest` by place read the same 640,000, and searched the pages for 20,000 sensors.
Four cores gave 13 and 72 a second, though only 667 pressures a second are new.

## The choice

| Design | Against it |
|---|---|
| The writer keeps the summaries | A flooded shard pays for them under the lock, whether or not anybody asks |
| Queries that wait together share one answer | Only identical ones gain, and one core stays busy with it |
| Whole answers, with the watermark on a grid | Labels would be older than they need be |
| **The first query leaves what it has worked out, a layer at a time** | Each layer needs its own reason never to be stale |

No layer has a label, a gap or a watermark. Each query still gets those after its own probes.

| Layer | Kept for | Why it cannot be stale |
|---|---|---|
| A page's count in a range of bands, and its sums | A block of 16 periods | The writer drops the excerpt before it changes a page |
| The silences that a series counts | A subregion | It is a view, which ends when any sensor nearby is heard |
| A step's rate | A series of that shape | It is kept with the sums and absences that gave it, and used only for the same |
| The present rates of a subregion's places | One second | A change to an earlier page drops them, and the last page's rows are compared |
| A sensor's newest reading and state | Until its next slot is due | Hearing the sensor forgets it |
| A subregion's places | Until a sensor's reading differs | They are kept with the readings that gave them |

`summaries_test.go` compares all of them with the pages, through late readings, second versions, carried digests, retirements, revocations, sealing and expiry.
We took out nine of the checks, one at a time, and the tests failed for eight. The ninth is that a step's rate looks as far back as it did before.

## What changed for users

A present rate now ends up to a thirtieth of a period before the watermark, and says so in its `to`. Its four windows each slide with the end, and give each spot and sensor a level, so no sum of pages will do.
The subregions take turns within that second, so that no one query pays for all. A rate of the past, or with a filter, ends where it did. A shared rate goes by the number of sensors in service when it was made.

We first took a tenth of a period. `TestAYoungBoilSeldomLeavesItsSubregionSteady` then failed, with 6 of 100 young boils in a steady place where 5 are allowed. One second costs at most 0.03 core, and only while somebody asks.

## Figures

`BenchmarkSummaries` asks about a whole flooded shard while it reports, and times the ledger and the JSON, in ms. The machine is a 32-core Xeon at 2.3 GHz, whose load average was about 100.

| Query | 0.6.0, asked every 2 ms; every 200 | Now, every 2 ms | Every 200 ms |
|---|--:|--:|--:|
| A series of an hour by the minute | 119; 122 | 10.2 | 29.7 |
| `latest` by place | 43; 47 | 1.5 | 11.1 |
| `latest`, the top 5 | 5.4; 7.0 | 1.3 | 3.2 |
| An overview of ten minutes above 80 kPa | 5.5; 11.5 | 0.5 | 2.2 |

So five of the dearest a second take 0.15 core, and five of `latest` by place 0.06. Nothing is worked out while nobody asks.

On the way, the shared rates took `latest` by place from 46 ms to 27, and the findings and places to 2.2. Packing the places by hand, writing them without reflection, and skipping the lengths that cannot stand out gave 1.5.
The sums and rates together took a series from 140 ms to 20, and less garbage to 12.

On real processes, with `storm --past 2h`, the dry network of 200 subregions and the load shared the 4 cores. So the control process got about two. These are three runs of 4 s, whose bodies were not checked:

| Query | A second | CPU for each, ms | Target on 4 cores |
|---|---|---|--:|
| `latest` by place | 719, 770, 939 | 2.2 to 2.5 | 1,000 |
| A series of an hour by the minute | 100, 101, 153 | 12.7 to 18.2 | 200 |
| An overview of ten minutes | 1,137 to 1,857 | 0.8 to 1.1 | |

With two cores of its own, and all else on the other two, it gave 593, 727 and 748 of the first, and 101, 112 and 112 of the second.

**Neither target has been shown on 4 cores.** The gate gives queries three cores of four, which by those costs would be 1,200 to 1,360 and 165 to 235. A flooded shard of full size did not keep up on those 4 cores while it read its past, so it was measured only by the benchmark.

`levee bench flood --subregions 24 --warmup 90s --for 60s --seed 7511` then checked 10,958 answers, overviews and `latest`s among them, and found no broken promise.

## What stands in the way

A series' profile is flat. Of 13 ms, about 2 each go to the JSON, to sending 3.9 MB, and to making and collecting 3.5 MB of steps. The sums take 1.5, and comparing them with those of the known rates 1.
Keeping each step's text would save about half, and would have to know when a label has changed.

## A wrong guess

We took the last hour never to be sealed. A network that is given a past has it sealed, and each series then unpacked a segment for every subregion's first step: 89 ms. Recent sealed periods now have sums too.

# A machine that collapses

## The problem

`peak` with 400,000 sensors collapsed on 32 cores, though 40,000 take 1.8. The simulator fell 7 s behind, nine queries in ten got no answer, and two silence alarms were false.

It can be had on three cores. Run `levee bench storm --subregions 200 --set shard_size=100`, which needs 2.1, and confine all its processes to one core for 90 s. It was still collapsed 85 s later, when the run ended.

## What feeds it

1. Receipts come late, so every sensor sends each reading up to nine times. Each sending is new bytes, so it is logged, and the next batch goes after 1 s and not 3.
2. The kernel shares the cores out by thread. A storage node needs a fortieth of what a process of 10,000 simulated sensors does, so the field is the first to starve.
3. Making those resends was 60% of such a process. It fell further behind, which made the receipts later still.
4. From 5 s behind, the simulator discards frames, as it must after a pause. Sensors were then really unheard, so silence alarms opened.
5. Digests are discarded as well as reports, so a path could seem clear around a living sensor. The alarm then said that it had stopped. That is the false one.

## What was tried

Each row is one such run, on a busy machine. One core is less than these readings need without any query.

| Design | Simulator behind, p99 | `complete` answers again, after | Said to have stopped |
|---|--:|--:|--:|
| As it was | 20 s | Not within 85 s | No |
| The radio loses repeats while it stays behind (committed, then replaced) | 31 s | Few within 55 s | No |
| … and control processes have fewer threads | 16 s | Few within 50 s | Yes |
| The sensors are told, and make no ordinary resends | 6 s | 55 s | No |
| … until the zone is under 30 ms behind (kept; no gain shows here) | 6 s | 55 s | No |

I expected the radio to be the place, since a frame that is lost at its origin saves every later hop. The radio's own work did fall by a third, but it was not the one that starved.

In all of those, sensors really went unheard and nodes did not answer, so `silence` and `node-down` alarms opened.

With 140 subregions, one core is enough for the readings but not for their queries. That is the large run's case.

| One run each | Silence alarms; broken promises | `node-down` | Delivered by the watermark | Healthy parts `complete` | Simulator behind, p99 |
|---|--:|--:|--:|--:|--:|
| As it was | 20; 4 | 87 | 57% | 34% | 11 s |
| No ordinary resends, and fewer threads | 0; 0 | 0 | Guard held | Guard held | 0.7 s |

- **Alarming readings are never held back.** An ordinary one stays in flash, and rides with the next.
- **A run in which this happened misses the simulator's guard,** and says so, whatever its p99.
- **A control process that has been short of CPU for 15 s calls no silence a stop,** until two slots later. It opens the alarm as soon as ever. To hold that back too would hide a breach on a real levee, for the simulator's sake. So would an overload with no end, so five minutes of silence on a clear path are a stop regardless.

| Not built | Why |
|---|---|
| A lower priority for the field | The shedder would not see queries starve it |
| A lower priority for storage | Any other work on the machine would delay every probe |
| Storage passes over a resend whose first sending awaits its backups | A forgery could then keep out the true report, and it saves the field nothing |

## At full size

`levee bench peak --subregions 2000 --rate 3000 --seed 6331 --for 80s` ran once on a quiet machine of 32 cores, with its stores on tmpfs. Every guard held, and no promise broke in 330,945 answers.
The simulator's p99 was 13 ms behind, so no resend was held back.

| | Control | Storage | Radio | Sensors | All | The load |
|---|--:|--:|--:|--:|--:|--:|
| Cores | 9.6 | 7.1 | 2.7 | 2.5 | 21.9 | 2.3 |
| GB | 5.0 | 15.2 | 3.6 | 5.7 | 29.5 | 0.7 |

That is 1.24 times what ten single shards take. Every console lists every node and alarm, and some queries ask every shard, so their work grows with the square. Their shares were not measured apart.

Seven cores were idle, so I do not know what tipped the first run over. Since then control processes have got [cheaper](cheap-shards.md) and more room for garbage, and a refused query is no longer sent again through another shard.
That run ended before `peak` kills a storage node. One at `d3aab1f2` had `--seed 66551 --for 270s`, and all its stores on one ext4 disk. It ends as that node comes back.

| Guards; promises | Cores; the load's | GB | Time to surface, p99; with its node down | Query wait: median; p99 | Queries refused for load |
|---|--:|--:|--:|--:|--:|
| All held; none broke in 902,817 answers | 21.4; 3.1 | 33 | 0.78; 2.8 s | 19; 258 ms | 1,334, or 0.15% |

It was ready after 109 s, and takes 11 minutes with its check. A second run, in memory and on a busier host, outlasted the 11 minutes that I had allowed, and gave no figures.

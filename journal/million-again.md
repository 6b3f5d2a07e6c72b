# A million sensors again

The [first large run](machines.md) failed the rule that alarms are kept, had no lying storage node, and did not measure the simulator's lag. This one, at `8c79c8e`,
was to repeat it on 1,000 machines. It ran on 225. The figures are [on a page of their own](million-figures.md).

## 1,000 machines could not be had

The request failed after seven minutes, for want of machines. There was time for one more, so I asked for far fewer and kept the sensors: 3 storage machines a shard
in place of 34, with the reference network beside it. So the processes and their links are those of the planned run, and the number of machines is not.
The same faults became larger: six storage machines hold 8% of the nodes, not 0.7%.

The cut spread in 2 s, against 28 s in the run that failed. That left little time for a process to read the cut-off replica's alarms and then turn to the other,
so this run is weak evidence for the fix below. The evidence is the test that failed before it, and three runs of four shards in network namespaces with a cut spread over 18 s.

## What did not need fixing

`levee init` with 5,000 subregions and 1,000 machines took 36 s and wrote 867 MB, nearly all of it sensors' keys: 7.6 MB for a field machine, 0.3 MB for a control machine.
With `--shares=false` it took 0.3 s, and one share 0.1 to 0.5 s. For the test every machine got the Authority's directory and made its own share, which a real network must not do.

I expected some process to pay for the size of the whole roster. One shard's processes, run alone as part of 5,000 subregions and of 200, used the same CPU and memory in radios and sensors.
The smaller of those trials was starved (load average 148 on 32 cores), and broke one rule: a label arrived 2.1 s old. I did not repeat it.

## Relayed alarms

A process asked one replica of another shard for its alarms, and showed the reply. In a partition the replicas differ, so turning to the other hid alarms. The operator log had the same fault.

| Option | Verdict |
|---|---|
| Mark the shard `unreachable` when a reply has less than the last | The alarm still vanishes, and the checker would merely skip the list |
| Keep the union for ever | An alarm whose only holder loses its disk could never close |
| Hand the missing records to the other replica | Proofs and orders would have to travel too, and labels would depend on a relay |
| Keep each replica's records until that replica restarts, and show the union | Built. Shards now give events, not episodes, since only events can be united |

Only the last was built. While a replica that alone had an alarm stays dead, the relay shows that alarm as it last stood.

## What the rehearsal found

It ran 40,000 sensors on 40 machines at `8f8ecf8`, with the same faults, and broke no promise. It found three things that runs on one machine had not.

| Seen | Cause | After |
|---|---|---|
| 13 of 64 streams went up to 8.1 s without a label when a control machine was destroyed | A stream that has just moved is patient for 8 s. That was decided once for each connection, and they had moved 95 s before | Decided at each read. At most 1.7 s in the large run |
| 51 of 64 streams were on one replica | Every new client's turn began at the same place | It begins at random |
| 198 healthy parts were `unavailable`, "the audit is behind"; that missed the guard among queries over every subregion (0.62%) | After the heal the cut-off process was ready as soon as it reached most nodes, and clients came back | `/readyz` waits until it has caught up, for at most 15 s. None in the large run |

In `levee sim`, five shards with a cut control process broke no promise in three seeds, and missed two guards (1.5% `unavailable`, 26% needless gaps).
Its client does not leave a cut-off replica as the real one does; I did not confirm that this is the whole cause.

## The ratio

| Reference | CPU a reading | Ratio | Bytes a reading | Ratio |
|---|---|---|---|---|
| 9 machines, beside the large run, same code and machine sizes | 1.43 ms | 0.98 | 4,651 | 1.246 |
| The rehearsal: 40 machines, older code | 1.25 ms | 1.12 | 4,605 | 1.259 |

The first was chosen before the run. Against the second, bytes miss the bound of 1.25, and so they do if the tunnels' own headers are counted (1.253). The first large run had 1.11.
A control process sends 2.6 MB/s against 1.9. Half of the loads cross a shard's border, now with streams, and one shard alone has no border; a query over every subregion also
travels twice. I did not separate those. Parts go between shards as JSON, which is where I would look first.

## Checking every answer

Before, a zone checked only its own load, so parts across its borders, and 99% of each answer over every subregion, were checked by nobody. Now those queries have a load of their own,
and each zone copies in all of those recordings and its neighbours'. The copying raced to make a folder and lost 5 files of 10,000. Each load sends its first query at once, so there were 251 such
answers and not the 144 that I expected; the extra came before CPU and bytes were measured.

A fault on machines takes effect at some moment during the command. The truth has a `cut` for the span in which it surely held, and a fault that obliges nothing for the span in which it may have.
A control process's fault excuses records everywhere, so only the zones that ask its shard were told of it.

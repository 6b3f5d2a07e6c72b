# Where the time goes: a flood on one machine

The table after wait notes, receipts off the lock, running tallies, and the new answers and streams. [The first](time-0.6.0.md) was of a million sensors on 100 machines.
This one is not at that size: the questions were whether one shard now holds a deep flood as it ages, and what it then spends.

## One shard, 37 minutes

`levee bench flood --seed 9301 --require-guards` at `bfc8a183`, one run on 7 cores of a busy Xeon. All 200 subregions had 95% of their pressures alarming, with masking in 20.
The load was 50 queries a second, 105 streams, 20 consoles and 25 national lists a second. Minutes 11 to 37 were measured. [The manual](../docs/figures.md#a-flooded-shard) has the headline figures.

| | Typical | Slowest 1% | Limit, and how it is counted |
|---|--:|--:|---|
| Time to surface by stream | 0.70 s | 1.1 s | 0.9 s at p99: the radio alone, in virtual time |
| A district's query, nearly all flooded | 4.4 ms | 47 ms | 2.0 ms; 5 ms: a health check under the same load, 0.6 and 3.6 ms, and 1.4 ms to send 2.8 MB |
| The whole levee's overview; `latest`; alarms | 14; 18; 2.5 ms | 64; 76; 46 ms | The health check |

The flood's age no longer shows: the wait's p99 was 48 ms in minute 11, and 44 ms in minute 35.

| Of 20 districts | Half | 90% | The last |
|---|--:|--:|--:|
| Time to surface, p99 | 1.1 s | 1.1 s | 1.2 s |
| Query wait, p99 | 47 ms | 51 ms | 52 ms |

So no district is a tail. The slowest readings, up to 4.5 s, were those that an attacker dropped.

| Cores | Computing | In the kernel, mostly sending and syncing | Threads waiting for a core | Limit |
|---|--:|--:|--:|--:|
| 2 control processes | 1.53 | 0.33 | 1.41 | About 0.2, and 0.07 to send the answers |
| 200 storage nodes | 0.77 | 0.41 | 4.72 | About 0.3 |
| The simulated radio and sensors | 0.45 | 0.10 | 0.39 | |
| The load | 0.34 | 0.13 | 0.67 | |

Three of the seven cores were idle, 0.15 waited for the disk, and the host withheld none. The lock was held 20% of the time.

**The typical query is at twice its limit, and the slowest 1% at nine times.** Storage threads wait for a core although cores are idle, which fits bursts: a probe of the whole levee wakes 200 processes at once, and consoles send many. That is a reading of this table, and was not tested.
Control is the larger cost. With only 5 queries a second and one stream it takes 0.86 cores, so about half of it here is the load's.

## Beside 0.6.0, in turn

Each pair of releases ran three times, alternately, on 32 EPYC cores with nothing else on the machine. Its host was busy, and withheld CPU that the runs asked for. These floods are only two minutes old.

```sh
levee bench masking --subregions 600 --seed 7703 --rate 150 --warmup 80s --for 60s --set everywhere=0 --set streams=16 \
  --set 'values.floods=[{subregions: all, at: 20s, rise: 30s, share: 0.95}]'
```

| Run by run | 0.6.0 | `1b657ca5` |
|---|---|---|
| Core-seconds withheld, of about 7,200 | 2,067; 893; 669 | 554; 649; 219 |
| Queries with no answer | **79%; 72%; 39%** | 0; 0; 0 |
| Query wait, p99 | Never | 164; 107; 84 ms |
| Time to surface: median; p99 | 41 s, 26 s, 0.3 s; never, never, 1.1 s | 0.7 s; 1.1 s, in each |
| Delivered by the watermark | 0%; 0.5%; 64% | The guard held |
| Cores | 20.0; 22.2; 19.3 | 12.6; 10.3; 10.1 |
| Broken promises | 0; 1; 2 | 0; 0; 0 |

0.6.0 collapsed every time, and its simulator then fell behind, so its figures show only that. More was withheld from it, perhaps because a collapse asks for twice the CPU. No run had a quiet host.

An earlier build, `9ec2fa24`, ran the first table's command for 1,000 subregions and a 50% flood. It had wait notes and tallies, but not the shorter wait for syncs or the steadier lead.

| Run by run | 0.6.0 | `9ec2fa24` |
|---|---|---|
| Core-seconds withheld, of about 7,800 | 5; 2,372; 1,168 | 1,626; 2,389; 41 |
| Outcome | Held; collapsed; collapsed | **Collapsed; collapsed**; held |
| The run that held: cores; wait p99 | 15.7; 40 ms | 16.7; 155 ms |

So that build gained nothing in a young, shallow flood, and did not survive the loss of a fifth of the machine. In its collapses the simulator was 7 s behind, 10 stream labels were stale, and 1,011 rows were missing from answers that should have had them.
[A starved replica](short-of-cpu.md) repeats the last in the simulator, in `unavailable` parts.

`9791185c` ran the same command twice on the Xeon, with the host withholding next to nothing and no run of 0.6.0 beside it. Both runs broke no promise and held every guard.

| Cores allowed | Cores taken, without the load | Query wait: median; p99 |
|---|--:|--:|
| 32 | 13.7 | 2.7; 21 ms |
| 18, which is 1.26 times what the first run took with its load | 12.0 | 3.4; 100 ms |

That is a steady shortage, and a flood of 90 s. **A host that takes CPU away in bursts has not been met again at this size,** so the stale labels and missing rows are not shown to be gone.

## What stands in the way

| Miss | Measured | Next |
|---|---|---|
| Storage takes a core | [Syncs and wake-ups for each batch](sharing-batches-in-a-flood.md) | Fewer messages for each batch: the audit in the batch, shares on probes |
| Judging grows when readings are late | [Three fifths of it is asking again](running-tallies.md) | Cells replace that |
| The slowest queries | The waits for a core, above | Let consoles share probes and summaries, at gateways |
| Recovery needs 1.75 times a flood's CPU in the simulator | [Stalls of storage](short-of-cpu.md) | Trains are most of the air then |

# A sensor's backlog in flash

## The problem

A sensor kept its backlog in memory, and dropped what was four hours old. In a simulation of five subregions of 30 sensors, five hours without
power left 7 of 1,036 readings of the first half hour. Reboots in an outage of 40 minutes left 184. The outbox was also one list, scanned whole for each
frame heard, which is bearable at 480 entries and not at 40,000.

## What was chosen

Each reading is written as it is taken, and not when its quick attempts end, so the outbox has nothing that a reboot could lose. Only a receipt marks it as released.

A page of 256 bytes holds 26 readings of one subregion, all alarming or all not. So a full flash gives up ordinary readings a page at a time with no copying, and a pack's
readings lie side by side. A record's marks only gain bits, as NOR flash allows. Memory has four bits for each reading, and for each queue a list of the pages that have any, so
taking from a backlog reads only the pages that it takes from.

The count of dropped readings is the sensor's total for life. So a repeat or a replay changes nothing, and no receipt for it is needed. It goes in
every fresh report while there is a backlog, and in one of 16 afterwards, for a control process that has lost its disk. It is written before the page is erased, so a power cut can only count too many.

| Option | Figures | Why not |
|---|---|---|
| Slots of 12 bytes, rewritten in place | Two erases a reading: about 5% of the battery, by calculation | The log takes one in 26 |
| A ring, indexed by period | 5 bytes a reading, by calculation | It overwrites the oldest, alarming or not |
| Compacting pages that are nearly empty | Not built | Even with one straggler in every page, a reading is kept for 18 days |
| A window of each queue in the old outbox | Built first, as commit `21ba465a`. Entries that listed each other's bands kept the whole outage reachable: 100 MB for 150 sensors after 10 hours | Packs take straight from flash |
| A file for each sensor, or 512 KB of one file | 40,000 descriptors, or 160 MB of dirty pages in calm, by calculation | One file of the pages in use is 10 MB then |
| Mapping that file | Not built | A full disk would be a signal instead of an error, and a write takes only about 1 µs |
| Records of 7 bytes, with no checksum | 22 days; 8.0 B on disk and 1.8 B in memory | A damaged page would become readings that were never taken, under a good tag. A damaged subregion would spoil every report that listed its band |

## Costs

`go test ./internal/node/flash -bench . -benchtime 1x`, one run on a shared AMD EPYC:

| For each reading in a backlog | Memory | Disk | To keep it | At power-on |
|---|--:|--:|--:|--:|
| In the simulator | 12.8 B | | 0.11 µs | 0.06 µs |
| In a sensors process | 2.7 B | 9.9 B | 1.0 µs | 0.08 µs |

So three days of all 40,000 sensors would take 0.9 GB of memory and 3.4 GB of disk in real processes, and 4.4 GB in the simulator.

In calm, a sensors process of 4,000 took 4.4 s of CPU in its first 95 s, and 54 MB, beside 4.0 s and 50 MB for 0.4.0 (one run, side by side). At first it took 4.6 to 4.8 s, beside 3.7.
The wrong guess was the packets that charge the battery: sending those with the next frame gained nothing that showed. `perf` found the runtime's monitor thread, which ordinary file calls kept awake. Raw calls for
records alone gained nothing either, until those that begin a page were raw too. In the simulator the difference was within the noise, of 14 to 18 s.

In `levee sim storm --subregions 20 --for 10m --seed 83 --set queries.rate=10`, the first battery lasts 495 days, and 499 with the flash's currents set to 0. So short a run has hardly any erases, which would take another half day, by calculation.
The currents and times are assumptions, and come from no data sheet.

On real processes, 12 sensors with 4 KB each and a period of 1 s had no storage for 370 s, and then their process was killed. The status said 439 dropped, and 440 slots stayed gaps; the one more was not traced.
The file did not shrink afterwards, since one page that is still in use pins its end. Its free pages are used again.

## What went wrong on the way

- The first chip in memory ORed what was written, and a mark relied on that to keep the bit that says "written". The file overwrites, so its readings vanished at the next start. A test that
  opens one file 200 times against a model showed it.
- A sensor that rebooted at the very time of its slot kept that reading twice. A pack names periods by steps of one or more, so that pack never parsed, and its queue never drained. A clock that steps back does the same.
  Packs now sort their readings, and take a slot once.

# 4,000 seeds from 9800000

Each batch was `levee campaign --seed N --seeds 500`, on the newest commit of its time. Together they checked 5.5 million answers and 26 million receipts. Five seeds failed, and none had a wrong `complete` or a lost reading.

| From | Commit | Failed | Cause |
|---|---|---|---|
| 9800000 | `a31ce6bd` | | |
| 9800500 | `2908510a` | 9800554: an alarm was late | [A hole in a fresh fix](bugs/x-sealed-before-it-was-judged.md) |
| | | 9800780: parts were left out | [The simulator](bugs/x-growth-taken-by-its-own-process.md) |
| 9801000 | `82fc186f` | 9801407: sealing was late | [A fresh fix was too cautious](bugs/x-sealers-crowd-a-narrow-link.md) |
| 9801500 | `eeab042d` | | |
| 9802000 | `c670c6e3` | 9802243: readings were missing | [The rule](bugs/x-a-levee-that-stayed-split.md) |
| 9802500 | `abf77cf7` | 9802745: a silence alarm for the living | [Its wording, and the rule](bugs/x-silence-behind-a-lossy-detour.md) |
| 9803000 | `5bf40573` | | |
| 9803500 | `652669f7` | | |

All five pass at `652669f7`. So do the five that were left from 9700000: [9701349](bugs/x-restarts-ran-up-a-debt.md), [9700627](bugs/x-sealers-crowd-a-narrow-link.md), and [9700072, 9700582 and 9701352](bugs/x-sealed-before-it-was-judged.md).

## A refill of four hours

The simulator has no [inbox](bugs/x-one-packet-releases-megabytes.md), so this ran on real processes, at `9fd4b370` on a busy machine. It was `levee bench recovery --age 4h2m --subregions 4`, with two changes that were not kept. Every second node was wiped together with both replicas, since only then do whole logs come in through the inboxes. After each wipe the pressure readings of the first 3 h 59 min, 191,200 of them, were compared with the truth. None was missing or wrong, and no refill stalled.

| Backhaul | Wiped | It answers after | All copies are back, and the rows checked, after |
|---|---|--:|--:|
| LAN | A node | 2 to 3 s | 6 to 11 s |
| LAN | A node and both replicas | 10 to 12 s | 18 s |
| Cellular | A node | 38 to 40 s | 76 to 155 s |
| Cellular | A node and both replicas | 77 to 89 s | 107 to 153 s |

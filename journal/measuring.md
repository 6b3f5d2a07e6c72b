# Measuring everything at one commit

The first release's table drew on several commits and single runs. This one is of `46beffd`, three runs of everything, with `7cfea8b` and the baseline `2130b6e` in turn.
[Figures](figures-0.2.0.md) has the medians and the commands. The machine was a virtual one with 32 AMD EPYC cores.

## Choices

One after another, the runs would have taken about three hours. They ran side by side instead, on disjoint cores, and so shared the disk, the caches and the host.
That is no idle machine: PostgreSQL answered 8,790 example queries a second with 256 clients, against 12,588 when the benchmark had run alone at `5f8aa09` half an hour before.
The ratio was the same, 1.13 and 1.14. The waits were not: the duty engineer's p99 was 137 and 232 ms here, and 52 and 94 ms there, and `steady`'s 7.9 against 5.7 ms.
The table has the figures of the one commit, and calls that target missed.

The comparison is a little unfair to `46beffd`. `levee bench history` ran beside it, on 4 further cores, and not beside `7cfea8b`, which cannot run it in that time.
The cores waited for the host 61 to 113 s in its runs, and 5 to 52 s in the others.

The product changed again after `46beffd`: an audit goes on from where it broke off (`88e76c7`), and clients read JSON with a library again (`5cae221`). These figures have neither.

## What went wrong

- `levee bench recovery` gave 33 s for one wipe in six. The node was not slow. The benchmark had filled the logs 75 s into the future, so once a period's votes were in, both control
  processes took their clocks for slow and stood aside. It now fills only the past (`5794b64`).
- I made `peak` long enough to include the kill of storage 12, to time readings whose node is down. Three runs gave one such reading, at 2.4 s. The ten-minute simulations give 88 each.
- In `peak` every example query soon has an attacked subregion among its 16, so "healthy" watermarks come from the first seconds only, and from none in the simulations. Over all answers the lag is 17 s at the median.
  In `storm` the healthy figure is p50 2.5 s and p99 3.2 s.
- A radio's share of time on depends on the run's length. The busiest in `peak` has 1.85% over four minutes and 1.62% over ten.
- In `quiet-night`, 3 of 23,197 alarming readings never surfaced. I traced the two of seed 9303. Their sensors were out of reach for 3 and 4 minutes, and the readings were
  acknowledged afterwards, when they had left the watcher's window of two minutes. So they were late, and not lost.

## `7cfea8b` and `46beffd` in turn

Seeds 9101, 9102 and 9103, in that order in each cell. `peak` had 10 cores, `bench/postgres` 16, the simulation and then the recovery 2, and the history 4.
Each commit filled and ran its own cluster, and today's `bench/postgres -dir` asked both.

| `peak --for 190s` | `7cfea8b` | `46beffd` |
|---|---|---|
| Broken promises; answers | 0; 202,475 | 0; 203,114 |
| Time to surface, p50, ms | 171, 173, 171 | 246, 264, 257 |
| … p99 | 416, 422, 410 | 750, 770, 741 |
| … worst | 635, 1,171, 782 | 1,163, 1,516, 2,277 |
| … attacked, p99 | 606, 758, 635 | 983, 1,491, 1,057 |
| Watermark lag, p50 (now of healthy parts) | 18,088 | 2,458, 2,359, 2,392 |
| … p99 | 18,219 | 3,031 |
| Query wait, p50 | 2.24, 2.33, 2.50 | 2.46, 2.59, 2.69 |
| … p99 | 92.7, 92.7, 96.3 | 93.7, 96.8, 95.2 |
| … away from the starved node | 7.3, 7.8, 8.2 | 6.8, 7.9, 7.4 |
| … worst 10 s | 178, 222, 241 | 169, 274, 205 |
| Lie to `suspect` | 40, 20, 20 | 20, 10, 10 |
| Transmit time, % | 0.314, 0.302, 0.302 | 0.432, 0.435, 0.487 |
| Busiest radio on, % | 100 | 1.89, 1.85, 1.78 |
| Two witnesses, % | 99.93, 99.92, 99.94 | 99.32, 99.34, 99.38 |
| Cores | 2.53, 2.58, 2.70 | 2.69, 2.82, 2.86 |
| … control; storage | 0.82, 0.84, 0.88; 1.16, 1.18, 1.23 | 0.92, 0.96, 0.98; 1.14, 1.20, 1.21 |
| MB | 3,004, 3,028, 2,999 | 2,935, 2,935, 2,941 |
| First `complete`, s | 34, 34, 33 | 34, 34, 34 |
| `sim storm`, s | 33.8, 30.5, 31.4 | 44.8, 46.1, 48.2 |
| … without queries | 30.1, 29.2, 25.0 | 32.3, 36.7, 35.5 |
| Recovery, median; slowest, s | 1.8, 1.9, 2.0; 2.3, 2.2, 2.7 | 2.7, 3.1, 2.9; 3.8, 4.2, 3.7 |

| Answers a second | `7cfea8b` | PostgreSQL beside it | `46beffd` | PostgreSQL beside it |
|---|---|---|---|---|
| `example`, 8 | 1119, 1197, 1158 | 10032, 8424, 8228 | 1352, 1409, 1480 | 8311, 8461, 8148 |
| 32 | 2180, 3074, 2750 | 12262, 9541, 8700 | 3278, 3304, 3214 | 8202, 9433, 8510 |
| 256 | 9207, 10544, 10881 | 10446, 9442, 8746 | 9927, 10804, 9632 | 8775, 9006, 8790 |
| `varied`, 8 | 1263, 1528, 1144 | 9946, 11821, 8519 | 1684, 1678, 1625 | 10631, 10834, 9599 |
| 32 | 3112, 3200, 2574 | 11127, 13954, 10059 | 4051, 3339, 2614 | 15485, 12076, 10626 |
| 256 | 9682, 10884, 7820 | 11961, 12485, 10446 | 12992, 9876, 9138 | 13625, 11549, 9486 |
| `flood`, 8 | | | 1656, 1457, 1087 | 825, 733, 727 |
| 32 | | | 2808, 2414, 2187 | 861, 779, 660 |
| 256 | | | 5801, 4826, 3349 | 1006, 764, 629 |
| `flood-json`, 32 | 1467, 1537, 1198 | | 1745, 1015, 1486 | |

| p99 in ms; failed; MB | `7cfea8b` | `46beffd` |
|---|---|---|
| `steady` | 10.5, 10.7, 8.3; 0; 236, 236, 224 | 6.1, 11.6, 7.9; 0; 286, 279, 278 |
| `crowd` | never; 1920, 1920, 1922; 396, 400, 405 | 137, 105, 163; 0; 413, 443, 447 |
| `besieged` | never; 1825, 1841, 1840; 1249, 1252, 1271 | 267, 232, 131; 0; 506, 505, 505 |
| `downloads` | 6.8, 8.0, 11.6; 123, 87, 133, nearly all in the warm-up; 1177, 1227, 1202 | 78, 175, 82; 0; 506, 505, 507 |

| `bench history --days 30` | `46beffd` |
|---|---|
| Bytes a reading: in all; a storage copy; a control replica | 11.4; 2.7; 2.9 |
| Empty disk: recent; all, s | 6.1, 5.2, 6.2; 17.1, 16.1, 17.3 |
| Restart, s; MB | 2.1; 67, 66, 67 |
| A cold hour: p50; worst of 50, ms | 6.2, 7.5, 7.9; 19.6, 14.6, 15.9 |
| The cold month: first; p50; as a series, ms | 45.3, 50.2, 52.0; 11.3, 11.3, 11.4; 145, 178, 167 |
| Tampering reported, s | 38.0, 37.6, 38.5 |

## The baseline and `46beffd` in turn

Seeds 9201 to 9203, `--for 100s`, so only the first 50 s of readings are timed. Both had 9 cores for `peak`. The last two columns ran beside `46beffd`, on 6 cores and on 8 and 4.
No promise was broken, and every guard held. The first run of `46beffd` waited 139 s for the host's cores, and the other five runs 2 to 18 s.

| `peak` | `2130b6e` | `46beffd` | Always on | 10,000 streams |
|---|---|---|---|---|
| Time to surface, p50, ms | 205, 213, 214 | 258, 250, 252 | 98, 98, 92 | 266, 259, 264 |
| … p99 | 1671, 2040, 2163 | 827, 762, 745 | 232, 210, 223 | 725, 709, 844 |
| … worst | 4112, 2310, 2408 | 1270, 897, 1434 | 692, 856, 651 | 2310, 2007, 1573 |
| … attacked, worst of 18 to 38 | 4112, 2310, 2408 | 1270, 836, 1434 | 692, 856, 651 | 2310, 2007, 1573 |
| Push, p99 | | 799, 766, 725 | | 819, 778, 815 |
| Labels apart, worst | | 819, 528, 643 | | 975, 827, 782 |
| Watermark lag, p99 (now of healthy parts) | 18481, 18612, 18612 | 3031, 4719, 3080 | 3031 | 3654, 3031, 3031 |
| Query wait, p50 | 9.6, 12.9, 9.7 | 2.7, 2.0, 2.1 | 3.2, 2.3, 2.2 | 5.9, 3.4, 3.6 |
| … p99 | 438, 602, 578 | 130, 109, 117 | 223, 156, 148 | 175, 138, 185 |
| … away from the starved node | 83, 93, 86 | 9.5, 6.5, 5.9 | 14.2, 8.5, 7.4 | 135, 68, 71 |
| Transmit time, % | 0.450, 0.426, 0.455 | 0.399, 0.422, 0.473 | 0.248, 0.239, 0.237 | |
| Cores | 4.45, 4.94, 4.47 | 2.69, 2.40, 2.41 | 2.49, 2.23, 2.23 | 4.69, 4.24, 4.27 |
| … both control processes | 1.78, 1.97, 1.78 | 0.88, 0.80, 0.79 | 0.81, 0.74, 0.74 | 2.23, 2.03, 2.04 |
| MB | 2893, 2909, 2925 | 2804, 2800, 2816 | 2801, 2793, 2787 | 2908, 2888, 2900 |

The streams leave time to surface alone, but ordinary queries wait ten times as long at p99. One load process reads the streams and times the queries, and I did not find out how much of that is its own.

| Other runs of `46beffd` | |
|---|---|
| `storm`: cores; MB | 2.42, 2.20, 2.20; 2767, 2765, 2777 |
| … time to surface; query wait, p99, ms | 762, 672, 635; 18.8, 10.2, 9.9 |
| … busiest radio on; transmit time, % | 1.69, 1.58, 1.56; 0.395, 0.346, 0.412 |
| `calm`: cores; query wait p50; p99 | 2.10, 2.31, 2.08; 1.8, 2.1, 1.7; 9.6, 11.6, 8.9 |
| `steady -each 6s`, p99: Levee; PostgreSQL's best index | 7.0, 9.9, 6.1; 2.3, 2.5, 2.3 |
| `outage` at 3,000 a second: challenges; query wait p99 | 0; 102, 91, 102 |

## In virtual time

Seeds 9301 to 9303; `old` is `7cfea8b`, whose own meter left out listening, hence its 98 days. `none` has no witnesses, and `apeak` is `peak` always on.
Times are p50/p99/worst in ms, with the count. `tts` is time to surface: all, attacked and node down. `wm` is watermark lag, `ch` challenges a second (mean/worst 10 s), `tx` transmit time in %,
`on` the mean and busiest radio in %, `B` the busiest sensor's bytes, and `G` the seven guards in %, in the order of [checking](../docs/checking.md#guards).

```
always9301 broken 0 of 10173 tts 66/164/226(3275) wm 2408/3015/3146(2174) ch 0.00/0.0 false 0 tx 0.230 on 100.00/100.00 days 5.5 B 874898 G 100,99.764,100,0,0,-,-
always9302 broken 0 of 10145 tts 67.1/163/639(3317) wm 2392/2998/3015(2138) ch 0.00/0.0 false 0 tx 0.211 on 100.00/100.00 days 5.5 B 917160 G 100,99.779,100,0,0,-,-
always9303 broken 0 of 10292 tts 67.1/167/218(3363) wm 2392/3015/4194(2123) ch 0.00/0.0 false 0 tx 0.205 on 100.00/100.00 days 5.5 B 878702 G 100,99.778,100,0,0,-,-
apeak9301 broken 0 of 12176 tts 57.1/254/1155(13148) 115/791/1155(688) 169/1221/1221(87) wm 0/0/0(0) ch 0.00/0.0 false 0 tx 0.373 on 100.00/100.00 days 5.5 B 1511837 {danger: 19, misbehaviour: 21, node-down: 1, silence: 1} G 100,99.753,100,0,0,-,0
apeak9302 broken 0 of 12216 tts 57.1/281/1376(13244) 123/872/1376(782) 177/1229/1229(89) wm 0/0/0(0) ch 0.00/0.0 false 0 tx 0.364 on 100.00/100.00 days 5.5 B 1505165 {danger: 19, misbehaviour: 21, node-down: 1, silence: 1} G 100,99.769,100,0,0,-,0
apeak9303 broken 0 of 12262 tts 58.1/254/1286(13172) 113/803/1286(754) 165/1122/1122(88) wm 0/0/0(0) ch 0.00/0.0 false 0 tx 0.355 on 100.00/100.00 days 5.5 B 1615848 {danger: 19, misbehaviour: 21, node-down: 1, silence: 1} G 100,99.743,100,0,0,-,0
e2e9301 broken 0 of 10176 tts 223/786/2638(3272) wm 3031/6423/8978(2175) ch 0.04/0.6 false 0 tx 0.382 on 1.04/1.35 days 468.7 B 182790 G 99.996,99.139,100,0,0,0,0
e2e9302 broken 0 of 10153 tts 219/741/2458(3318) wm 2998/6324/8323(2135) ch 0.06/0.6 false 0 tx 0.540 on 1.04/1.46 days 468.4 B 193842 G 99.996,99.122,100,0,0,0,0
e2e9303 broken 0 of 10307 tts 226/774/2228(3364) wm 2998/6324/8913(2119) ch 0.04/0.4 false 0 tx 0.356 on 1.04/1.31 days 470.6 B 172044 G 99.996,99.174,100,0,0,0,0
long9301 broken 0 of 10176 tts 346/1065/13894(3272) wm 2982/16777/18088(2175) ch 0.08/0.8 false 0 tx 0.823 on 1.49/2.47 days 280.7 B 275460 G 99.935,99.319,99.787,0,0,0.9772,0
long9302 broken 0 of 10153 tts 356/1040/5603(3318) wm 2966/14090/17957(2135) ch 0.09/0.8 false 0 tx 0.839 on 1.49/2.53 days 279.5 B 277247 G 99.945,99.287,99.971,0,0,0,0
long9303 broken 0 of 10307 tts 358/1012/10486(3364) wm 2982/15270/17695(2119) ch 0.06/0.7 false 0 tx 0.832 on 1.49/2.48 days 281.0 B 277122 G 99.939,99.327,99.947,0,0,3.1915,0
longpeak9301 broken 0 of 12178 tts 377/2277/11928(11205) 549/3277/5964(1001) 1532/3801/3801(6) wm 0/0/0(0) ch 0.32/1.0 false 0 tx 0.932 on 1.53/2.88 days 230.4 B 338402 {danger: 19, misbehaviour: 21, node-down: 1, silence: 2} G 99.875,99.183,99.919,0,0,0.43668,0
longpeak9302 broken 0 of 12230 tts 371/2064/6062(11297) 514/2982/4014(1012) 1442/3064/3064(8) wm 0/0/0(0) ch 0.28/1.0 false 0 tx 0.898 on 1.53/3.20 days 233.3 B 411177 {danger: 19, misbehaviour: 21, node-down: 1, silence: 2} G 99.88,99.194,99.946,0,0,0.12353,0
longpeak9303 broken 0 of 12287 tts 383/2507/11993(11260) 537/3162/5407(1024) 1384/2572/2572(2) wm 0/0/0(0) ch 0.32/1.0 false 0 tx 0.958 on 1.53/2.81 days 234.2 B 344448 {danger: 19, misbehaviour: 21, node-down: 1, silence: 2} G 99.865,99.172,99.69,0,0,0.31192,0
none9301 broken 0 of 10176 tts 213/848/2032(3272) wm 2638/4293/7143(2175) ch 0.00/0.0 false 0 tx 0.260 on 0.91/1.15 days 533.1 B 139217 G 100,0MISS,100,0,0,-,-
none9302 broken 0 of 10153 tts 213/827/2310(3318) wm 2671/4227/6193(2135) ch 0.00/0.0 false 0 tx 0.265 on 0.91/1.13 days 532.3 B 138853 G 100,0MISS,100,0,0,-,-
none9303 broken 0 of 10307 tts 225/868/2458(3363) wm 2687/4260/6423(2119) ch 0.00/0.0 false 0 tx 0.278 on 0.91/1.15 days 533.4 B 138464 G 100,0MISS,100,0,0,-,-
oldpeak9301 broken 0 of 11593 tts 207/483/868(13137) 227/745/868(685) 231/1303/1303(87) wm 18088/18088/18219(10606) ch 0.00/0.0 false 0 tx 0.385 days 60.0 B 1543081 {misbehaviour: 16, node-down: 1, silence: 1} G 100,99.917,100,0,0,-,0
oldpeak9302 broken 0 of 11601 tts 207/479/1229(13239) 217/713/1229(766) 256/1262/1262(89) wm 18088/18088/18219(10693) ch 0.00/0.0 false 0 tx 0.358 days 60.8 B 1521561 {misbehaviour: 16, node-down: 1, silence: 1} G 100,99.914,100,0,0,-,0
oldpeak9303 broken 0 of 11626 tts 208/477/946(13170) 211/717/946(732) 245/1237/1237(88) wm 18088/18088/18219(10677) ch 0.00/0.0 false 0 tx 0.354 days 56.9 B 1639740 {misbehaviour: 17, node-down: 1, silence: 1} G 100,99.91,100,0,0,-,0
oldstorm9301 broken 0 of 9590 tts 206/457/864(3274) wm 18088/18088/18088(8626) ch 0.00/0.0 false 0 tx 0.214 days 98.1 B 862037 G 100,99.927,100,0,0,-,-
oldstorm9302 broken 0 of 9530 tts 204/457/524(3317) wm 18088/18088/18088(8640) ch 0.00/0.0 false 0 tx 0.212 days 97.0 B 874948 G 100,99.915,100,0,0,-,-
oldstorm9303 broken 0 of 9656 tts 205/451/512(3363) wm 18088/18088/18088(8707) ch 0.00/0.0 false 0 tx 0.186 days 97.7 B 866464 G 100,99.922,100,0,0,-,-
peak9301 broken 0 of 12178 tts 230/848/2490(13144) 342/1933/2490(717) 1073/3621/3621(87) wm 0/0/0(0) ch 0.01/0.4 false 0 tx 0.625 on 1.00/1.63 days 364.4 B 238694 {danger: 19, misbehaviour: 21, node-down: 1, silence: 1} G 100,99.182,100,0,0,-,0
peak9302 broken 0 of 12230 tts 226/827/2703(13244) 350/1868/2703(785) 1073/2605/2605(89) wm 0/0/0(0) ch 0.01/0.4 false 0 tx 0.604 on 1.00/1.60 days 365.1 B 229645 {danger: 19, misbehaviour: 21, node-down: 1, silence: 1} G 100,99.174,100,0,0,-,0
peak9303 broken 0 of 12287 tts 228/815/2802(13172) 387/1835/2638(767) 979/2916/2916(88) wm 0/0/0(0) ch 0.01/0.4 false 0 tx 0.578 on 1.00/1.62 days 369.8 B 230811 {danger: 19, misbehaviour: 21, node-down: 1, silence: 1} G 100,99.184,100,0,0,-,0
quiet9301 broken 0 of 8709 tts 190/582/799(7686) wm 0/0/0(0) ch 0.02/0.6 false 0 tx 0.475 on 0.93/1.06 days 526.9 B 276953 G 100,99.213,-,0,0,-,0
quiet9302 broken 0 of 8832 tts 188/578/inf(7803,never 1) wm 0/0/0(0) ch 0.03/0.5 false 0 tx 0.506 on 0.93/1.10 days 528.6 B 280602 G 100,99.228,-,0,0,-,0
quiet9303 broken 0 of 8875 tts 200/586/inf(7708,never 2) wm 0/0/0(0) ch 0.03/0.7 false 0 tx 0.608 on 0.93/1.10 days 527.3 B 279194 G 100,99.205,-,0,0,-,0
storm9301 broken 0 of 10176 tts 208/659/872(3272) wm 2458/3031/4719(2175) ch 0.00/0.0 false 0 tx 0.321 on 0.99/1.26 days 494.4 B 161943 G 100,99.202,100,0,0,-,-
storm9302 broken 0 of 10153 tts 207/639/909(3318) wm 2507/3178/5407(2135) ch 0.00/0.0 false 0 tx 0.325 on 0.98/1.26 days 494.0 B 160492 G 100,99.184,100,0,0,-,-
storm9303 broken 0 of 10307 tts 214/643/1155(3364) wm 2458/3228/4817(2119) ch 0.00/0.0 false 0 tx 0.317 on 0.99/1.25 days 493.7 B 163786 G 100,99.168,100,0,0,-,-
```

`floodalarm sim -seed 9401 -seeds 4` gave a p95 of 14.0 s, and no needless alarm. `chance` began at the same seed.

## The first release's table

This was `docs/figures.md` at `7cfea8b`, against the targets of that time. The figures are from `7405c78` and `4307b8f`, with radios that never slept. Brackets hold the worst of three runs.

| Figure | Target | Baseline | Now | | Method |
|---|---|---|---|---|---|
| Time to surface, p99 | 5 s | 2.2 s (2.2) | 0.42 s (0.42) | met | A |
| … attacked, p99; worst | 15 s; 45 s | 3.9 s (4.3); 5.5 s | 0.46 s (0.73); 0.85 s | met | A |
| … node down, p99 | 45 s | 6.5 s, worst of 3 readings | 1.4 s, of 76 | met; 56 s with five adjacent nodes cut off | A, B |
| Watermark lag, p99 | 20 s | 18.2 s | 18.2 s | met | A |
| Query wait, p99, `calm` | 5 ms | | 9.7 ms | **missed** | C |
| … `peak`, away from the starved node | 25 ms | 80 ms (83) | 7.1 ms (7.1) | met | A |
| … `peak`, where it is asked | 250 ms | 432 ms (651) | 94 ms (94); 159 ms in B | met | A |
| … `peak`, all queries | | 199 ms (242) | 92 ms (92) | | A |
| … `peak`, worst 10 s | 500 ms | 623 ms (778) | 154 ms (184); 221 ms in B; 179 ms in N | met | A |
| Example queries a second on 4 cores, over PostgreSQL's | 4 times; 2 at least | about 0.07 | 4.5 (1.8) against its slowest index, 1.18 against its best | **missed** | D |
| Flood-sized answers a second | 3,000 | | 2,364 (758), at best 2,975, on 14 cores | **missed** | E |
| One hour from 30 days ago, cold, p99 | 250 ms | | 116 ms | met | F |
| Challenges to the `outage` node, a second | 2, also at ten times the queries | 105 inquiries | 0, and 0.44 audits, at both rates | met | G |
| A node that hides is `suspect` | in the first answer over the lie | always | always | met | A |
| … one that drops before acknowledging | 60 s | | 27 s at worst; 95 s if it also feigns broken links | met, but for 2 of those 64 | H |
| Masking alarm by drop 25, with a culprit | 95% | no detector | 91%: 100% in the frames storm, 82% end to end | **missed** | H |
| … in `peak` | | | 20 of 20, after 4.8 minutes at the median | | B |
| False misbehaviour alarms a day | 1 | | 0.09 (1 in 10.69 days; 95% interval up to 0.52) | met | H |
| Busiest sensor's bytes, over none with no witnesses | 1.35 | 2.27 (1,505,570 B) | 1.27 (843,471 B over 662,227 B) | met | I |
| Its transmit time, `storm` | 0.25% | 0.446% | 0.225%; 0.255% with end-to-end loss too | met; **missed** end to end | I |
| … long layout | 0.5% | 0.848% | 0.642% | **missed** | I |
| … `peak` | 1% | 0.69% (0.83) | 0.30% (0.40) | met | A |
| Back from an empty disk, an hour of data | 15 s | | 1.7 s median, 2.3 s worst of six | met | J |
| Cores; memory | 4; 6 GB | 5.4 (5.8); 3.1 GB | 2.8 (2.8); 3.0 GB. 3.6; 3.8 GB in B | met | A |
| Cores without queries | 2 | | 1.84 | met | K |
| First `complete` answer | 60 s | 33 s | 34 s | met | A |
| `levee sim`, one core, times real time | 10 | 1.4 (1.2) without queries | 3.5 (2.5) without queries, 2.5 (2.3) with | **missed** | L |
| Scale; CPU and bytes a reading against 40,000 | 1,000,000 sensors; 1.25 | | 1,000,000 on 1,000 machines; 0.97 and 1.11 | met, with one failed check | M |

The guards held in every run of A, B and C: no broken promise, all healthy parts `complete`, 99.9% of readings with two witnesses, and the
simulator 11 ms behind at most. The guard on natural losses called `undetermined` had nothing to measure there; in the long layout it
was missed once, at 10.9%. `drills/faults.yaml`, which kills sensor and radio processes, misses the two-witness guard at 94.8%.

### Methods

| | Command | Commit and conditions |
|---|---|---|
| A | `levee bench peak --seed N --for 210s`, seeds 901 to 903 | `7405c78` and `2130b6e` in turn, on an idle machine. Only "now" counts a query that asks the starved node as a backup as asking it, so compare "all queries". |
| B | `levee bench peak --seed 811 --for 12m --acknowledge` | `7405c78`, one run, beside other work |
| C | `levee bench calm --seed 812 --for 10m` | `7405c78`, one run, beside other work |
| D | `go run ./bench/postgres -postgres BIN -rounds 3 -each 3s` | `4307b8f`, beside other work: 10,269 a second (3,850 to 10,962) against 2,264 (2,194 to 2,432). Idle runs and the baseline are in [query speed](query-figures.md#against-postgresql-18). |
| E | `go run ./bench/postgres -cores 0-13 -clients 64,128 -each 5s` | See [query speed](query-figures.md#against-postgresql-18) |
| F | `levee bench history --days 30` | `139d60a`, two subregions, one run on a crowded machine. A reading takes 72 B in each storage copy and 80 B in each control replica. Control restarts in 2.4 s with 55 MB, and takes 637 s from an empty disk. |
| G | `levee up outage --subregions 40 --seed 831`, `levee load --rate 300` and `3000`, counts from `/v1/status` | `7405c78`, one run each |
| H | `levee study masking` | See [detection](detector-study.md#the-study) |
| I | `levee sim storm --seed 821 --for 10m --set queries.rate=0`, with `--set witnesses=0`, `layout=long` or `storm=end-to-end` | `7405c78`. Both ratios are over today's protocol with no witnesses. See [radio cost](../docs/planning.md#2-batteries). |
| J | `levee bench recovery` | `4307b8f`, six subregions |
| K | `levee bench storm --seed 813 --rate 0 --set queries.watch=0 --set queries.census=0.2 --for 90s` | `4307b8f`, one run |
| L | `GOMAXPROCS=1 levee sim storm --for 2m`, also with `--set queries.rate=0` | `4307b8f` and `2130b6e` (1 minute) in turn, on an idle machine |
| M | See [scaling](million-figures.md) | |
| N | `levee bench peak --seed 814 --for 180s --set 'faults+={what: pause, who: storage 4, at: 100s, for: 40s}'` | `4307b8f`, one run. With a busy node paused too, p99 was 7.0 ms away from the starved node and 165 ms where it is asked. |

The commits after `7405c78` change proofs, merged alarms, retiring, and what is fetched and audited after a restart.

### What limits the misses

| Miss | Limit |
|---|---|
| 5 ms in `calm` | Every query wakes up to 18 other processes and waits for the slowest. The median is 2.1 ms. |
| Flood-sized answers | Each is some 9,500 rows of JSON, and takes 1.4 to 2.6 ms of CPU in storage and control. |
| Masking, end to end | When 12% of reports vanish anyway, one drop says little. Every such attack was found by drop 34. A lower threshold reaches 97%, and gives up the bound on false alarms. |
| Transmit time, long layout | One relay seems to be the only way across a thin stretch near storage. A budget of 0.5% enforces the figure, but cuts delivery to 98.8%. |
| `levee sim` | Its profile is flat, and bound by cache misses. Seeds run side by side. |

### The fault campaign

`levee campaign --seed 8001 --seeds 4000` at `4307b8f` checks 4.0 million answers under 33,600 faults and attackers. None breaks one of
the five promises or accuses an honest node. Three seeds fail other rules: in 10066 an alarm loses a borrowed acknowledgement after a
partition, in 10151 every disk that held an acknowledgement is destroyed, and in 10720 a reading stays on one storage node after its
captured primary signed two histories. Seeds 1 to 2000 and 4001 to 6000 all passed at `7405c78`.

## Afterwards

The runs above are minutes long, so one `storm` at 46beffd was left for an hour, at 20 queries a second. Its processes' proportional memory was 2,008 MiB at the start, 2,806 after 12 minutes,
2,997 after 28 and 3,185 after 52. Control processes made most of the later growth, since the ledger keeps 65 minutes. Where it levels off was not seen.

They also shared their machine. `bench/postgres -each 3s` at 41f1d98, on an idle one, gave 4,546, 11,634 and 31,837 example answers a second with 8, 32 and 256 clients in its second round: three times as many,
and so did PostgreSQL. The ratios were 0.16, 0.38 and 1.11, so they hold across hosts, and with the benchmark's new decoder. The duty engineer's p99 was 41 to 52 ms in two rounds, and that at 300 a second 3.7 and 4.2 ms.
A time limit ended the third round.

## `13ba4a67` in turn with earlier versions

Each comparison had an idle 32-core machine (virtual, AMD EPYC), and ran the old version and then the new, three times over. Each cell has every run, in order.
Both were built with `go build -trimpath -o levee ./cmd/levee`, and each is judged by its own checker.

### Against the baseline

The machine ran nothing else, but its host became busy during the last three runs, as the first row shows. Only the first pair is undisturbed on both sides.

| `levee bench peak --seed 66302 --for 100s` | `2130b6e` | `13ba4a67` |
|---|---|---|
| The cores waited for the host, s | 1.5, 1.4, 2186 | 0.4, 327, 232 |
| Broken promises; answers a run | 0, 0, 0; 40,362 | 0, 0, 0; 40,487 |
| Guards held, of 8 | 8, 8, **6** | 8, 8, 8 |
| Cores | 5.11, 4.66, 7.80 | 1.90, 2.69, 2.33 |
| MB | 2979, 2974, 2997 | 2982, 2994, 2990 |
| … control | 298, 296, 301 | 504, 509, 510 |
| … radio | 310, 309, 313 | 360, 367, 363 |
| … storage | 1793, 1790, 1805 | 1533, 1536, 1535 |
| Time to surface, p50, ms | 204, 200, 432 | 257, 256, 257 |
| … p99, s | 1.5, 1.3, 1.6 | 0.74, 0.78, 0.72 |
| … worst, s | 2.2, 2.6, 2.5 | 1.3, 1.3, 1.3 |
| Query wait, p50, ms | 8.1, 7.1, 410 | 2.5, 5.2, 4.2 |
| … p99 | 442, 494, about 1000 | 92, 315, 155 |
| … p99 away from the starved node | 76, 79, 897 | 9.0, 209, 17 |
| Watermark lag, p50, s | 18.1, 18.1, 18.5 | 3.3, 3.3, 3.4 |
| … p99 | 18.5, 18.6, 19.0 | 18.1, 18.1, 18.1 |
| … healthy, p99 | | 5.0, 4.0, 4.8 |
| Two witnesses, % | 99.87, 99.84, 99.87 | 99.27, 99.15, 99.50 |
| First `complete`, s | 33.0, 33.0, 33.0 | 34.0, 34.0, 34.4 |

Worse than the baseline: the median time to surface is 55 ms longer than in its undisturbed runs, and the first `complete` comes a second later.
The share with two witnesses is 0.4 to 0.7 points lower, though of different readings: since `4323bd4e` it counts only healthy parts, about half as many.
Control takes 210 MB more and radio 50 MB more, which uses up the 260 MB that storage saves.

The baseline's third run, the most disturbed by far, missed two guards: 73.6% of healthy parts were `complete` (95% wanted), and 25.2% `unavailable` (0.1% allowed). It is no fair measure of the gain.
In the second run of `13ba4a67`, also disturbed, queries away from the starved node waited longer at p99 than in the undisturbed baseline.

### Against release 0.4.0

These runs time 261 or 262 alarming readings each, none of them attacked, so the p99 rests on the slowest three.

| `levee bench peak --seed 66303 --warmup 20s --for 70s` | `ae4e4300` (0.4.0) | `13ba4a67` |
|---|---|---|
| The cores waited for the host, s | 23, 0.8, 1.8 | 0.7, 0.6, 0.3 |
| Broken promises; answers a run | 0, 0, 0; 27,401 | 0, 0, 0; 27,401 |
| Guards held, of 8 | 8, 8, 8 | 8, 8, 8 |
| Cores | 2.41, 2.58, 2.54 | 1.93, 2.03, 1.83 |
| MB | 2901, 2901, 2894 | 2836, 2845, 2839 |
| … control | 390, 388, 385 | 438, 442, 440 |
| … sensors | 507, 510, 507 | 567, 569, 569 |
| Time to surface, p50, ms | 285, 293, 303 | 311, 299, 301 |
| … p99 | 786, 852, 856 | 795, 856, 746 |
| Query wait, p50, ms | 2.3, 2.6, 2.6 | 2.4, 2.5, 2.2 |
| … p99 | 89.6, 90.1, 90.1 | 90.1, 90.1, 90.1 |
| … p99 away from the starved node | 8.1, 8.5, 10.4 | 9.5, 10.2, 9.0 |
| … worst | 97, 101, 99 | 111, 129, 108 |
| Watermark lag, p50, s | 3.2, 3.2, 3.2 | 3.3, 3.3, 3.3 |
| … p99 | 18.1, 18.1, 18.1 | 18.1, 18.1, 18.1 |
| … healthy, p99 | 5.1, 4.2, 4.2 | 4.2, 5.0, 4.7 |
| First battery, days | 460, 465, 463 | 454, 453, 461 |
| First `complete`, s | 34.5, 34.1, 34.0 | 34.0, 34.0, 34.0 |

At the medians the new version needs 24% fewer cores and 62 MB less. Time to surface and the p99 of query wait differ by less than the runs do.

Worse than 0.4.0: control takes 52 MB more and the sensors 62 MB more, which storage and radio make up for. In every pair the slowest query is 9 to 27 ms slower,
the median watermark lag is one printed digit longer, and the first battery lasts 2 to 12 days less. The load process, which is outside the total, takes 150 to 164 MB against 122 to 137.

An earlier comparison, at `bb1225ea`, agrees. There control took 57 MB more than in 0.4.0, and the sensors 62 MB more.

| The same with `--seed 66301` | `ae4e4300` (0.4.0) | `bb1225ea` |
|---|---|---|
| Broken promises | 0 | 0 |
| Cores | 2.44, 2.38, 2.48 | 1.93, 1.89, 1.92 |
| MB, range | 2886 to 2890 | 2831 to 2835 |
| Time to surface, p99, ms | 811, 803, 786 | 746, 844, 799 |

### The last code, in turn with 0.4.0

The methods Peak, Load and Speed ran side by side on their own cores of one machine. No run broke a promise or missed a guard.

| | `29bbd5bc` | `ae4e4300` |
|---|--:|--:|
| Attacked readings in Peak, the worst of 10 to 18 | 0.77, 2.3, 0.82 s | 0.74, 2.1, 0.79 s |
| The same in Load, p99 of about 140 | 1.1, 0.98, 1.2 s | 1.9, 1.7, 1.2 s |
| A hiding node is `suspect` after | 62, 43, 32 ms | 13, 101, 14 ms |
| Query wait in `calm`, p99 | 9.3, 8.5, 8.6 ms | 10.8, 10.3, 10.4 ms |
| `levee sim`, times real time | 1.7, 2.1, 1.9 | 1.9, 2.2, 2.2 |
| Median cores: `peak`; `calm`; with 10,000 streams | 1.90; 1.73; 4.00 | 2.60; 2.38; 4.69 |
| Median MB in Load: plain; with those streams | 3,069; 3,281 | 3,046; 3,163 |

The simulator is about a tenth slower, and longer runs take more memory. Neither is traced.

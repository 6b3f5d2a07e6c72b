# Figures last measured with 0.4.0 or earlier

[The manual](../docs/figures.md) has the current ones, and the terms. A figure in bold missed its target.

| Figure | Target | Measured | Method | What limits a miss |
|---|--:|--:|---|---|
| Time to surface in `peak` with a `radio.fringe` of 0.5, p99 | 2 s | 1.5 s | Fringe | |
| Time to surface with every pressure alarming on `storm-cellular`, p99 | 3 s | 1.1 s | All alarming | |
| Time to surface in the long layout, p99 | 5 s | 2.3 s | Radio | |
| Time to surface with radios always on, p99 | 0.25 s | **0.254 s** | Radio | The tail grows as the flood spreads |
| Watermark lag in the long layout, p99 | 12 s | **15 s** | Radio | One sensor is often the only way to storage |
| Sudden floods that raise a danger alarm within 20 s | | 199 of 200 | Danger | |
| Danger alarms in ten days of ordinary readings | | 0 | Danger | |
| Alarms in an hour of `quiet-night` | 6 | 0 | Radio | |
| First battery in `storm`, the radio alone, with a `radio.fringe` of 0.5 | 365 days | 415 days | Fringe | |
| Time that the busiest radio is on in `storm` | 1.4% | 1.26% | Radio | |
| Energy with eight witnesses, over that with none | 1.2 | 1.08 | Radio | |
| Busiest sensor's transmit time in the long layout | 0.5% | **0.83%** | Radio | One sensor is often the only way to storage |
| A storage link's MB a day with no queries, on the worst link | 200 | **208** | Link | Batches, shares and their headers remain |
| A storage link's MB a day in `peak`, on the worst link | 750 | 414 | Simulated link | |
| Bytes with 8 replicas and 50 streams a subregion, over the usual | 1.1 | 1.01 | Link | |
| Available again after 10 minutes cut off, on separate machines | 30 s | **31 s** | Older link | The backlog must cross 256 kbit/s |
| Alarming readings that come out of an outage, 6 to 10 subregions from a link, with junk sent in every fifth subregion | | 92% | Sight | |
| The same, with links 40 apart and a `radio.fringe` of 0.5 | | 72% | Older sight | |
| The same, with links 20 apart and relays that drop trains | | 89% | Older sight | |
| A storage node answers after losing an hour's disk | 15 s | 3.8 s | Recovery | |
| Slowest query while a control process is paused | | 195 ms | Failover | |
| The same, through nginx | | 301 ms | Failover | |
| Named suspects that are culprits | 80% | 98% | Weather | |
| Flood-sized answers a second in Arrow, over PostgreSQL's, with 256 clients | 2 | 5.8 | Older PostgreSQL | |
| The same with 8 clients | 2 | **1.99** | Older PostgreSQL | Fewer queries share each probe |

| Method | Command | Conditions | Commit |
|---|---|---|---|
| Fringe | `levee sim storm --subregions 20 --for 10m --seed 83 --set queries.rate=10`, and `peak` for 6 minutes, also with `--set radio.fringe=0.5` | Virtual time, one run | `1ffe959` |
| All alarming | `levee sim` for 20 minutes, of `storm` with 6 subregions and a flood of 0.999 | Virtual time, one run | `173c6c1` |
| Danger | `levee study danger --seeds 4`, and `--chance --seeds 10` | Virtual time | `46beffd` |
| Older PostgreSQL | `go run ./bench/postgres -workloads flood` | A shared machine | `46beffd` |
| Recovery | `levee bench recovery` | 2 cores, six subregions | `46beffd` |
| Older link | As Link, with `levee check` | One run | `04eeebe` |
| Simulated link | `levee sim peak --subregions 18 --for 8m --seed 83 --set backhaul=NAME` | Virtual time, one run | `1ffe959` |
| Older sight | `levee study sight --seed 7` | The same, furthest from a link | `79ff500` |
| Failover | `bench/failover/run.sh LEVEE nginx` | 40 subregions, the worst of three runs | `4ba9233` |
| Radio | `levee sim storm --for 10m --set queries.rate=10`, and `peak` and `quiet-night` | Virtual time | `46beffd` |
| Link | `levee load --rate 27` on [separate machines](../journal/link-figures.md) | One run of 18 subregions, with the kernel's count of bytes | `f9292f0` |
| Sight | `levee study sight --seed 82`, also with `--apart 20 --attack flood --fault cut` | Virtual time, one run on `satellite`, the first 150 s of the outage | `1ffe959` |
| Weather | `levee study masking --seed 500000 --seeds 15 --days 0`, and `--seed 700000 --only weather --days 10` | Virtual time, with an earlier detector and routing | `02aaf00` |

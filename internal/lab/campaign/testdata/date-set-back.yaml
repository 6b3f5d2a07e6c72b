version: 1
name: campaign-63411383
description: ""
seed: 63411383
layout:
  subregions: 3
  sensors: 80
  uneven: 0.0
  sizes:
  - subregions: "1"
    sensors: 12
  spares: 2
  flash_kb: 512
  length: 100.0
  width: 60.0
  range: 50.0
  stretches: []
mobility:
  min_speed: 0.5
  max_speed: 1.5
  roam: 10.0
radio:
  loss: 0.15
  fringe: 0.38
  report_loss: 0.0
  burst: 3s
  burst_share: 0.5
  one_way: 0.3
  unevenness: 0.25
  flood_loss: 0.0
  flood_report_loss: 0.0
  squalls: []
  trace: ""
  retries: 3
  queue: 32
  clock_error: 200µs
  battery:
    capacity_mah: 2500.0
    send_ma: 17.4
    receive_ma: 18.8
    sleep_ma: 0.02
    flash_ma: 12.0
    flash_sleep_ma: 0.001
    other: 0.0
    mains: false
values:
  pressure:
    mean: 70.0
    spread: 12.92
  moisture:
    mean: 35.0
    spread: 6.0
  seepage: []
  floods:
  - subregions: "1"
    at: 50m20s
    for: 4m40s
    share: 0.8
  - subregions: 0-2
    at: 52m0s
    for: 3m0s
    share: 0.33
  boils: []
  spikes: []
  replays: []
protocol:
  period: 30s
  witnesses: 4
  encoding: exception
  routing: spread
  transmit_budget: 0.01
  mac: low-power
  wake_interval: 0s
  guard: 1ms
  pressure:
    high: 80.0
    low: null
    edges: []
  moisture:
    high: null
    low: null
    edges: []
  lag: 18s
  deadline: 400ms
  retention: 840h50m0s
  seal_after: 2m0s
  remind: 30m0s
deployment:
  shard_size: 2
  replicas: 2
  sensors_per_process: 0
  backhaul:
    round_trip: 0s
    jitter: 0s
    loss: 0.0
    mbits: 0.0
  sites:
    between:
      round_trip: 40ms
      jitter: 0s
      loss: 0.0
      mbits: 0.0
  webhook: ""
danger:
- name: high
  above: 90.0
  share: 0.3
  count: 1
  over: 1m
- name: high
  subregions: "1"
  level: action
  above: 100.0
  count: 1
  over: 1m
- name: wet
  kind: moisture
  above: 55.0
  share: 0.2
  count: 5
  over: 1m
attackers: []
faults:
- what: power-loss
  who: storage 1-2
  at: 2m23.918s
  for: 47m36.082s
- what: restart
  who: subregion 2
  at: 4m44.911s
  share: 1.0
wear:
  for: 12h0m0s
  fades: 0.0
  reboots: 0.0
  deaths: 0.0
  fade_lasts: 1m0s
  restarts: 0.0
  restart_lasts: 3s
queries:
  rate: 0.02
  hot: []
  hot_share: 0.5
  example: 0.4
  flood: 0.0
  flood_above: 50.0
  everywhere: 0.002
  min_above: 72.0
  max_above: 95.0
  max_width: 32
  max_window: 59m0s
  watch: 0.0
  census: 0.0
  odd: 0.2
  bursts: []
hints: []

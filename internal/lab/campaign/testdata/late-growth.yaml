version: 1
name: campaign-63100415
description: ""
seed: 63100415
layout:
  subregions: 3
  sensors: 140
  uneven: 0.2
  sizes: []
  spares: 2
  flash_kb: 512
  length: 500.0
  width: 60.0
  range: 50.0
  stretches: []
mobility:
  min_speed: 2.0
  max_speed: 5.0
  roam: 160.0
radio:
  loss: 0.05
  fringe: 0.0
  report_loss: 0.12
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
    mean: 50.0
    spread: 12.92
  moisture:
    mean: 35.0
    spread: 6.0
  seepage: []
  floods:
  - subregions: 1-2
    for: 3m0s
    share: 0.95
  boils: []
  spikes: []
  replays: []
protocol:
  period: 30s
  witnesses: 8
  encoding: bitmap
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
  retention: 3m0s
  seal_after: 4h0m0s
  remind: 30m0s
deployment:
  shard_size: 200
  replicas: 1
  sensors_per_process: 0
  backhaul:
    round_trip: 0s
    jitter: 0s
    loss: 0.0
    mbits: 0.0
  sites:
    between:
      round_trip: 0s
      jitter: 0s
      loss: 0.0
      mbits: 0.0
  webhook: ""
danger:
- name: high
  above: 82.5
  share: 0.1
  count: 5
  over: 30s
- name: high
  subregions: "0"
  level: action
  above: 100.0
  count: 1
  over: 30s
- name: wet
  kind: moisture
  above: 55.0
  share: 0.2
  count: 5
  over: 30s
attackers: []
faults:
- what: kill
  who: control 0
  at: 54.693s
  for: 4m5.307s
- what: kill
  who: radio 0
  at: 1m0s
  for: 2m0s
- what: restart
  who: sensor 430
  at: 1m33.336s
changes:
- at: 43.997s
  spares: 3
wear:
  for: 12h0m0s
  fades: 0.0
  reboots: 0.0
  deaths: 0.0
  fade_lasts: 1m0s
  restarts: 0.0
  restart_lasts: 3s
queries:
  rate: 0.5
  hot: []
  hot_share: 0.5
  example: 0.4
  flood: 0.0
  flood_above: 50.0
  everywhere: 0.002
  min_above: 72.0
  max_above: 95.0
  max_width: 32
  max_window: 9m0s
  watch: 0.5
  census: 0.5
  odd: 0.2
  bursts: []
hints: []

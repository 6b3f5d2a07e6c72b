# The national center, while two flooded shards of four are starved of CPU for a minute:
#
#   levee bench bench/width/overloaded.yaml --warmup 60s --for 90s
extends: calm
description: Half of the shards flood, and are then starved, under the national center's load.
layout: {subregions: 40}
deployment: {shard_size: 10, standby: false}
values:
  floods:
    - {subregions: 0-19, at: 5s, rise: 10s, share: 0.9}
faults:
  - {what: slow, who: control 0, cpu: 0.04, at: 75s, for: 60s}
  - {what: slow, who: control 1, cpu: 0.04, at: 75s, for: 60s}
  - {what: slow, who: control 2, cpu: 0.04, at: 75s, for: 60s}
  - {what: slow, who: control 3, cpu: 0.04, at: 75s, for: 60s}
queries:
  rate: 0
  everywhere: 0
  watch: 0
  staff: {dry_rate: 300, flooded_rate: 400, flooded_streams: 200}
  center: {lists: 25, consoles: 20, wide_streams: 5, wide_answer_every: 1m}

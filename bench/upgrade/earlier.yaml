# The network of earlier.sh. Every release must be able to read this file.
extends: calm
seed: 8307
layout: {subregions: 8, sensors: 8, spares: 1, length: 40, width: 20}
deployment: {shard_size: 2}
mobility: {roam: 60}
protocol: {period: 3s, lag: 2s, deadline: 1s, transmit_budget: 0.2}
values:
  seepage: [{subregions: all, at: 1s, rise: 1s, share: 0.5}]
attackers:
  - {kind: hide, subregions: 2, at: 13s, for: 15s}
  - {kind: digest-only, subregions: 5, sensors: 2, at: 13s, for: 10s}
faults:
  - {what: kill, who: sensor 1, at: 16s}
  - {what: kill, who: sensor 27, at: 16s}
  - {what: kill, who: sensor 29, at: 16s}

# The network in data.tar.bz2.
extends: calm
seed: 7
layout: {subregions: 4, sensors: 8, spares: 1, length: 40, width: 20}
mobility: {roam: 60}
protocol: {period: 3s, lag: 2s, deadline: 1s, transmit_budget: 0.2}
values:
  seepage: [{subregions: all, at: 1s, rise: 1s, share: 0.5}]
attackers:
  - {kind: hide, subregions: 2, at: 3s, for: 15s}
  - {kind: digest-only, subregions: 1, sensors: 2, at: 3s, for: 10s}
faults:
  - {what: kill, who: sensor 1, at: 6s}  # silent to the end
  - {what: kill, who: sensor 27, at: 6s} # silent, then retired
  - {what: kill, who: sensor 29, at: 6s} # silent, retired, then enrolled

# A flooded shard of a surge, in the words that 0.6.0 knows too, so that both releases can play the same one:
#   levee bench bench/beside/flooded-shard.yaml --warmup 20s --for 2m
# journal/beside-0.6.0.md has the runs.
extends: storm
description: 95% of all pressures have been alarming for 12 minutes, with masking, slow nodes, a crowd and lost links.
past: {for: 12m, originals: 12m, floods: 0, outages: 0, deaths: 0, alarms: 0, lost: 0}
values:
  # A flood cannot begin before the run does, so the usual pressure is raised instead.
  pressure: {mean: 101.3, spread: 12.92}
attackers:
  - {kind: masking, subregions: every 10 from 5, at: 80s, budget: 0.02}
faults:
  - {what: slow, who: storage 7, cpu: 0.36, at: 80s}
  - {what: slow, who: storage 89, delay: 767ms, at: 80s}
  - {what: slow, who: storage 111, cpu: 0.45, at: 80s}
  - {what: slow, who: storage 136, delay: 383ms, at: 80s}
  - {what: slow, who: storage 137, cpu: 0.34, at: 80s}
  - {what: slow, who: storage 143, delay: 273ms, at: 80s}
  - {what: slow, who: storage 162, cpu: 0.42, at: 80s}
  - {what: slow, who: storage 183, delay: 305ms, at: 80s}
  - {what: slow, who: storage 197, cpu: 0.14, at: 80s}
  - {what: slow, who: storage 199, delay: 880ms, at: 80s}
  - {what: cut, who: storage 0-9, from: backhaul, at: 130s, for: 30s}
  - {what: cut, who: storage 40-49, from: backhaul, at: 130s, for: 30s}
  - {what: cut, who: storage 60-69, from: backhaul, at: 130s, for: 30s}
  - {what: cut, who: storage 120-129, from: backhaul, at: 130s, for: 30s}
  - {what: cut, who: storage 130-139, from: backhaul, at: 130s, for: 30s}
queries:
  rate: 50
  everywhere: 0
  watch: 0.2
  streams: 100
  crowds:
    - {at: 45s, for: 15s, times: 11}

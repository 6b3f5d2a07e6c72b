extends: storm
description: A flood front, a lost cell tower, power cuts, drowned sensors, both attacks, a limping control site and a crowd. Then most is repaired.
lasts: 20m
past: {for: 1d}
deployment:
  backhaul: storm-cellular
  sites: {between: {round_trip: 40ms}}
values:
  floods:
    - {subregions: 40-199, at: 2m, crosses: 8m, rise: 30s, for: 7m, share: 0.33}
attackers:
  - {kind: masking, subregions: 50-54, at: 3m, for: 11m, budget: 0.02}
  - {kind: hide, subregions: 10, at: 5m, for: 9m}
faults:
  - {what: cut, who: storage 67-126, from: backhaul, at: 4m, for: 10m}
  - {what: power-loss, who: storage 109-114, at: 6m, for: 7m}
  - {what: restart, who: subregion 67-126, at: 7m}
  - {what: degrade, who: site 0, round_trip: 600ms, loss: 0.01, mbits: 0.512, at: 7m, for: 4m}
  - {what: kill, who: subregion 92-99, share: 0.3, at: 8m}
  - {what: power-loss, who: storage 150-152, at: 8m, for: 3m}
  - {what: power-loss, who: storage 199, at: 9m}
  - {what: kill, who: subregion 160-163, share: 0.3, at: 10m}
  - {what: wipe, who: site 0, at: 12m, for: 30s}
  - {what: restart, who: subregion 112-126, at: 15m}
queries:
  crowds:
    - {at: 10m, for: 1m, times: 10}
hints:
  - {at: 4m10s, subregions: 67-126, label: unavailable, text: a cell tower is down. Danger there still shows in `levee alarms`.}
  - {at: 6m, subregions: 10, label: suspect, text: the storage node hides alarming readings.}
  - {at: 9m10s, subregions: 199, label: unavailable, text: the last storage node is dead for good. Its readings go round it.}

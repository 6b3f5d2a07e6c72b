extends: masking
description: A flood front, masking, a captured storage node, an outage and a crash, where the queries are busiest.
values:
  floods:
    - {subregions: 0-19, at: 1m, speed: 50, rise: 1m, share: 0.33}
attackers:
  - {kind: masking, subregions: every 10 from 5, at: 1m, budget: 0.02}
  - {kind: hide, subregions: 2, at: 1m}
faults:
  - {what: kill, who: subregion 8, share: 0.3, at: 1m}
  - {what: slow, who: storage 8, cpu: 0.1, delay: 200ms, at: 1m}
  - {what: kill, who: storage 12, at: 3m, for: 2m}
queries:
  hot: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15]
  bursts:
    - {at: 2m, every: 2m, queries: 500, subregion: 8}
hints:
  - {at: 2m, subregions: 2, label: suspect, text: the storage node hides alarming readings.}
  - {at: 2m, subregions: 8, label: gaps-explained, text: 30% of the sensors are dead and the storage node is overloaded.}
  - {at: 3m10s, subregions: 12, label: unavailable, text: the storage node is down for two minutes.}

extends: storm
description: 30% of one subregion's sensors die, its storage node is overloaded, and everyone asks about it.
faults:
  - {what: kill, who: subregion 48, share: 0.3, at: 1m}
  - {what: slow, who: storage 48, cpu: 0.1, delay: 200ms, at: 1m}
queries:
  bursts:
    - {at: 2m, every: 1m, queries: 500, subregion: 48}
hints:
  - at: 2m
    subregions: 48
    label: gaps-explained
    text: the dead sensors are listed as silent, and raise one alarm.

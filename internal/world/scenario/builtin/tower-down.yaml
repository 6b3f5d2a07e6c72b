extends: storm
description: In a storm, five neighbouring storage nodes lose their backhaul for ten minutes, and a flood rises among them.
deployment: {backhaul: storm-cellular}
values:
  floods:
    - {subregions: 3-7, at: 3m30s, rise: 30s, share: 0.33}
faults:
  - {what: cut, who: storage 3-7, from: backhaul, at: 3m, for: 10m}

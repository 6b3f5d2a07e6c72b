# Two districts. One has a danger and a cheat, and the other dead sensors.
extends: small.yaml
layout:
  subregions: 12
  stretches: [{name: Toe drain, subregions: 1, km: 41.5, protects: Eastwick}]
  districts: [{name: North, subregions: 0-5}, {name: South, subregions: 6-11}]
values:
  seepage:
    - {subregions: 1, share: 0.5}
attackers:
  - {kind: hide, subregions: 1}
faults:
  - {what: kill, who: subregion 9, share: 0.7, at: 5s}

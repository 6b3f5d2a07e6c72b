# Something of everything that the console shows.
extends: small.yaml
layout:
  subregions: 12
  stretches: [{name: Toe drain, subregions: 1}]
  districts: [{name: East, subregions: 10-11}] # a block of its own, and so alarms of its own
values:
  seepage:
    - {subregions: 1, share: 0.5}
attackers:
  - {kind: hide, subregions: 1}
  - {kind: digest-only, subregions: 11, sensors: 2}
faults:
  - {what: kill, who: subregion 4, share: 0.5, at: 5s}

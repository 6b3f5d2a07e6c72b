extends: calm
description: The full network, with one place for each of the four labels.
layout:
  districts: [{name: Westmark}, {name: Havenland}, {name: Reedmoor}, {name: Oostdiep}]
values:
  seepage:
    - {subregions: 2, share: 0.15}
  floods:
    - {subregions: 44-51, at: 30s, speed: 25, rise: 1m, share: 0.25}
attackers:
  - {kind: hide, subregions: 2, at: 30s}
faults:
  - {what: kill, who: subregion 90, share: 0.1, at: 45s}
  - {what: kill, who: storage 140, at: 80s}
hints:
  - {at: 1m, subregions: 48, label: complete, text: "every reading is accounted for, as a flood front begins to pass."}
  - {at: 90s, subregions: 2, label: suspect, text: the storage node hides alarming readings that it signed for.}
  - {at: 90s, subregions: 140, label: unavailable, text: the storage node has crashed.}
  - {at: 2m, subregions: 90, label: gaps-explained, text: a tenth of the sensors have fallen silent.}

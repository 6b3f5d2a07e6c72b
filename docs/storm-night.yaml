extends: storm
description: A short night on 10 km of levee. A boil opens by the pump house, a flood front passes, and a storage node dies.
layout:
  subregions: 20
  stretches:
    - {name: Mill reach, subregions: 2-6, protects: Eastwick}
    - {name: Pump house, subregions: 12-13, protects: Saltmarsh}
values:
  boils:
    - {km: 6.23, width: 80, lift: 70, at: 1m, rise: 2m}
  floods:
    - {subregions: 2-6, at: 3m, speed: 25, rise: 2m, share: 0.3}
faults:
  - {what: kill, who: storage 17, at: 2m, for: 1m}

# levee bench drills/control-clocks.yaml --acknowledge --for 7m
extends: storm
description: Each control replica's clock is wrong in turn, by seconds to years, and then each must answer alone.
layout: {subregions: 4, sensors: 100, length: 250}
values:
  seepage:
    - {subregions: all, at: 10s, rise: 10s, share: 0.3}
queries: {rate: 100, census: 5, odd: 1}
faults:
  - {what: skew-clock, who: control 0, offset: -5h, at: 30s, for: 50s}
  - {what: restart, who: control 0, at: 45s}
  # Past the retention of 35 days, and with a storage node that agrees.
  - {what: skew-clock, who: control 1, offset: 40d, at: 95s, for: 50s}
  - {what: skew-clock, who: storage 1, offset: 40d, at: 95s, for: 50s}
  - {what: restart, who: control 1, at: 115s}
  # It rebuilds an empty disk while its clock is wrong.
  - {what: skew-clock, who: control 0, offset: -3h, at: 160s, for: 40s}
  - {what: wipe, who: control 0, at: 165s, for: 1s}
  # Far ahead, and then back to just behind.
  - {what: skew-clock, who: control 1, offset: 3600d, at: 215s}
  - {what: skew-clock, who: control 1, offset: -8s, at: 235s, for: 20s}

  # Each replica alone, and then the logs alone.
  - {what: kill, who: control 0, at: 275s, for: 20s}
  - {what: kill, who: control 1, at: 305s, for: 20s}
  - {what: wipe, who: control 0, at: 335s, for: 1s}
  - {what: wipe, who: control 1, at: 335s, for: 1s}

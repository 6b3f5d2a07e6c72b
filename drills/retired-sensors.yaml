# levee bench drills/retired-sensors.yaml --acknowledge --for 7m
extends: storm
description: Sensors fall silent in a flood and are retired. Some were only stranded, and return with their readings.
layout: {subregions: 4, sensors: 100, length: 250}
values:
  seepage:
    - {subregions: all, at: 10s, rise: 10s, share: 0.8}
queries: {rate: 100, census: 5, odd: 1}
faults:
  # They return, and nobody enrols them.
  - {what: strand, who: subregion 1, share: 0.1, at: 30s, for: 4m}
  - {what: retire, who: subregion 1, share: 0.1, order_only: true, at: 2m}
  # They are enrolled again before they return.
  - {what: strand, who: subregion 2, share: 0.1, at: 30s, for: 4m}
  - {what: retire, who: subregion 2, share: 0.1, order_only: true, at: 90s, for: 2m}
  # They have drowned. Their silence before the order stays a gap.
  - {what: kill, who: subregion 3, share: 0.2, at: 40s}
  - {what: retire, who: subregion 3, share: 0.2, at: 150s}
  # Sensor 400 is a spare.
  - {what: enroll, who: sensor 400, order_only: true, at: 160s}

  # Orders, and what voids them, must outlast each replica's disk and a slow clock.
  - {what: skew-clock, who: control 0, offset: -10m, at: 140s, for: 30s}
  - {what: wipe, who: control 1, at: 265s, for: 20s}
  - {what: wipe, who: control 0, at: 340s, for: 1s}

# levee bench drills/two-histories.yaml --acknowledge --for 7m
extends: storm
description: Two nodes sign two histories each and are wiped. Then every other disk is replaced, one holder at a time.
layout: {subregions: 6, sensors: 60, length: 150}
values:
  seepage:
    - {subregions: all, at: 10s, rise: 10s, share: 0.3}
queries: {rate: 100, census: 5, odd: 1}
attackers:
  - {kind: rewrite-log, subregions: "1,4", at: 20s, for: 80s}
faults:
  # The control center, which has the second history, misses the end of the first.
  - {what: cut, who: storage 1, from: control, at: 100s, for: 32s}
  - {what: cut, who: storage 4, from: control, at: 100s, for: 32s}
  - {what: wipe, who: storage 1, at: 130s, for: 5s}
  - {what: wipe, who: storage 4, at: 130s, for: 5s}
  # Each empty node meets the second history first.
  - {what: cut, who: storage 1, from: backup, at: 133s, for: 5s}
  - {what: cut, who: storage 4, from: backup, at: 133s, for: 5s}
  - {what: cut, who: storage 0, from: backup, at: 223s, for: 5s}
  - {what: cut, who: storage 3, from: backup, at: 223s, for: 5s}
  # Their backups, and then the control center.
  - {what: wipe, who: storage 0, at: 220s, for: 5s}
  - {what: wipe, who: storage 3, at: 220s, for: 5s}
  - {what: wipe, who: storage 2, at: 310s, for: 5s}
  - {what: wipe, who: storage 5, at: 310s, for: 5s}
  - {what: wipe, who: control 0, at: 340s, for: 5s}
  - {what: wipe, who: control 1, at: 370s, for: 5s}
  # Sensors drown and are retired, which must not make a lost window look whole.
  - {what: kill, who: subregion 1, share: 0.3, at: 2m}
  - {what: retire, who: subregion 1, share: 0.3, at: 390s}

# levee bench drills/sealing.yaml --acknowledge --for 8m
extends: storm
description: Readings are sealed after a minute and expire after six, while sensors come back late and every disk is lost in turn.
layout: {subregions: 4, sensors: 100, length: 250}
protocol: {seal_after: 1m, retention: 6m}
values:
  seepage:
    - {subregions: all, at: 10s, rise: 10s, share: 0.3}
queries: {rate: 100, census: 5, odd: 1, max_window: 6m}
attackers:
  - {kind: hide, subregions: 3, at: 20s, for: 20s}
faults:
  # Their readings come after their spans have been sealed.
  - {what: strand, who: subregion 1, share: 0.2, at: 20s, for: 160s}
  - {what: wipe, who: storage 3, at: 45s, for: 1s}
  # Around the first deletions.
  - {what: power-loss, who: control 0, at: 92s, for: 2s}
  - {what: power-loss, who: storage 1, at: 122s, for: 2s}
  - {what: kill, who: control 0, at: 150s, for: 45s}

  - {what: wipe, who: storage 1, at: 220s, for: 1s}
  - {what: wipe, who: storage 2, at: 260s, for: 1s}
  - {what: corrupt, who: storage 0, at: 300s, for: 1s}
  - {what: wipe, who: control 0, at: 340s, for: 1s}
  - {what: wipe, who: control 1, at: 340s, for: 1s}
  - {what: wipe, who: control 0, at: 430s, for: 1s}

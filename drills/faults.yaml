# levee bench drills/faults.yaml --acknowledge --for 6m
extends: storm
description: Every kind of fault, under load. Subregions 27 to 29 have none of their own.
layout: {subregions: 30}
values:
  seepage:
    - {subregions: 0-29, share: 0.05}
attackers:
  # Leaves a proof that must outlast every crash below.
  - {kind: hide, subregions: 24, at: 20s}
faults:
  # One storage node in three fails, so each keeps its backups.
  - {what: kill, who: storage 0, at: 40s, for: 30s}
  - {what: pause, who: storage 3, at: 40s, for: 30s}
  - {what: wipe, who: storage 6, at: 40s, for: 30s}
  - {what: power-loss, who: storage 9, at: 40s, for: 30s}
  - {what: rollback, who: storage 12, at: 60s, age: 40s, for: 10s}
  - {what: cut, who: storage 15, at: 40s, for: 30s}
  - {what: fill-disk, who: storage 18, at: 40s, for: 30s}
  - {what: slow, who: storage 21, at: 40s, for: 30s}
  # Two fail again while they recover.
  - {what: kill, who: storage 6, at: 70500ms, for: 5s}
  - {what: wipe, who: storage 12, at: 70500ms, for: 5s}

  # Partial cuts and wrong clocks.
  - {what: cut, who: storage 1, from: control, at: 100s, for: 30s}
  - {what: cut, who: storage 4, from: backup, at: 100s, for: 30s}
  - {what: cut, who: storage 7, from: radio, at: 100s, for: 30s}
  - {what: cut, who: storage 10, direction: in, at: 100s, for: 30s}
  - {what: cut, who: storage 13, direction: out, at: 100s, for: 30s}
  - {what: cut, who: storage 16, from: radio, direction: out, at: 100s, for: 30s}
  - {what: skew-clock, who: storage 19, offset: 1000h, at: 100s, for: 30s}
  - {what: skew-clock, who: storage 22, offset: -10m, at: 100s, for: 30s}

  # Sensors. Sensor 6000 is a spare.
  - {what: kill, who: subregion 2, share: 0.3, at: 45s, for: 2m}
  - {what: strand, who: subregion 8, share: 0.1, at: 45s, for: 100s}
  - {what: restart, who: subregion 14, at: 50s}
  - {what: retire, who: subregion 20, share: 0.05, at: 45s, for: 2m}
  - {what: retire, who: sensor 5001, at: 45s}
  - {what: enroll, who: sensor 6000, at: 60s}

  # Each control replica in turn, then both with empty disks.
  - {what: kill, who: control 0, at: 55s, for: 10s}
  - {what: pause, who: control 1, at: 85s, for: 20s}
  - {what: wipe, who: control 0, at: 120s, for: 5s}
  - {what: cut, who: control 1, at: 150s, for: 15s}
  - {what: rollback, who: control 0, at: 180s, age: 40s, for: 2s}
  - {what: skew-clock, who: control 1, offset: -5h, at: 200s, for: 20s}
  - {what: corrupt, who: control 0, at: 240s, for: 2s}
  - {what: wipe, who: control 0, at: 320s, for: 1s}
  - {what: wipe, who: control 1, at: 320s, for: 1s}

  # A primary and then its backups lose their disks, one after another.
  - {what: wipe, who: storage 5, at: 160s, for: 1s}
  - {what: wipe, who: storage 4, at: 230s, for: 1s}
  - {what: wipe, who: storage 6, at: 300s, for: 1s}
  - {what: corrupt, who: storage 11, at: 160s, for: 1s}
  # Neighbours fail together.
  - {what: kill, who: storage 17, at: 160s, for: 30s}
  - {what: kill, who: storage 18, at: 160s, for: 20s}

  # The field's processes, and then everything.
  - {what: pause, who: radio 0, at: 200s, for: 3s}
  - {what: kill, who: radio 0, at: 210s, for: 12s}
  - {what: kill, who: sensors 0, at: 240s, for: 5s}
  - {what: power-loss, who: cluster, at: 270s, for: 5s}

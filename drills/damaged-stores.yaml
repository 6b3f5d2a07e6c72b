# levee bench drills/damaged-stores.yaml --acknowledge --for 7m
extends: storm
description: Each class of file is harmed on control and storage. The damaged replica must then answer alone.
layout: {subregions: 6, sensors: 100, length: 250}
values:
  seepage:
    - {subregions: all, at: 10s, rise: 10s, share: 0.3}
queries: {rate: 100, census: 5, odd: 1}
faults:
  # A restart turns the write-ahead log into tables, which the manifest lists.
  - {what: restart, who: cluster, at: 60s}

  - {what: corrupt, who: control 0, file: MANIFEST-*, harm: tear, at: 95s, for: 1s}
  - {what: kill, who: control 1, at: 105s, for: 25s}
  - {what: corrupt, who: control 1, file: "*.sst", harm: flip, at: 150s, for: 1s}
  - {what: kill, who: control 0, at: 170s, for: 25s}
  - {what: corrupt, who: control 0, file: "*.log", harm: blank, at: 215s, for: 1s}
  - {what: kill, who: control 1, at: 225s, for: 25s}
  - {what: corrupt, who: control 1, file: "*.log", harm: remove, at: 270s, for: 1s}
  - {what: kill, who: control 0, at: 280s, for: 25s}

  # One of each log's three holders at a time.
  - {what: corrupt, who: storage 0, file: MANIFEST-*, harm: tear, at: 125s, for: 1s}
  - {what: corrupt, who: storage 3, file: "*.log", harm: truncate, at: 125s, for: 1s}
  - {what: corrupt, who: storage 1, file: "*.sst", harm: flip, at: 200s, for: 1s}
  - {what: corrupt, who: storage 4, file: "*.sst", harm: remove, at: 200s, for: 1s}
  - {what: corrupt, who: storage 2, file: marker.manifest*, harm: remove, at: 285s, for: 1s}
  - {what: corrupt, who: storage 5, file: MANIFEST-*, harm: empty, at: 285s, for: 1s}

  # The logs alone must still hold everything.
  - {what: wipe, who: control 0, at: 360s, for: 1s}
  - {what: wipe, who: control 1, at: 360s, for: 1s}

# levee bench drills/attacks.yaml --acknowledge --for 4m
extends: storm
description: Every kind of attacker, under load, each in a subregion of its own.
layout: {subregions: 51}
values:
  seepage:
    - {subregions: 0-50, share: 0.1}
attackers:
  # Captured sensors, around honest storage nodes that they must not frame.
  - {kind: masking, subregions: 0, sensors: 10, at: 30s}
  - {kind: drop-alarming, subregions: 1, sensors: 10, at: 30s}
  - {kind: drop-victim, subregions: 2, sensors: 10, at: 30s}
  - {kind: drop-in-bad-weather, subregions: 3, sensors: 10, at: 30s}
  - {kind: drop-in-turns, subregions: 4, sensors: 10, at: 30s}
  - {kind: drop-blind, subregions: 5, sensors: 10, at: 30s}
  - {kind: alter-digests, subregions: 6, sensors: 10, at: 30s}
  - {kind: attract-routes, subregions: 7, sensors: 10, at: 30s}
  - {kind: invent-digests, subregions: 8, sensors: 10, at: 30s}
  - {kind: spoil-aggregates, subregions: 9, sensors: 10, at: 30s}
  - {kind: contradict, subregions: 10, sensors: 10, at: 30s}
  - {kind: spoof-reports, subregions: 11, sensors: 10, at: 30s}
  - {kind: spoof-receipts, subregions: 12, sensors: 10, at: 30s}
  - {kind: digest-only, subregions: 13, sensors: 10, at: 30s}
  - {kind: flood, subregions: 14, sensors: 10, at: 30s}
  - {kind: frame, subregions: 15, sensors: 10, at: 30s}
  - {kind: drop-and-vouch, subregions: 16, sensors: 10, at: 30s}
  # Captured storage nodes, with honest backups but for those that collude.
  - {kind: hide, subregions: 18, at: 30s}
  - {kind: drop-before-ack, subregions: 20, at: 30s}
  - {kind: drop-with-witnesses, subregions: 22, at: 30s}
  - {kind: ack-unreplicated, subregions: 24, at: 30s}
  - {kind: forge-rows, subregions: 26, at: 30s}
  - {kind: alter-rows, subregions: 28, at: 30s}
  - {kind: replay-rows, subregions: 30, at: 30s}
  - {kind: duplicate-rows, subregions: 32, at: 30s}
  - {kind: rewrite-log, subregions: 34, at: 30s}
  - {kind: two-faced, subregions: 36, at: 30s}
  - {kind: stall-challenges, subregions: 38, at: 30s}
  - {kind: lying-backup, subregions: 40, at: 30s}
  - {kind: refusing-backup, subregions: 42, at: 30s}
  - {kind: collude, subregions: 45, at: 30s}
  - {kind: ask-to-wait, subregions: 49, at: 30s}
faults:
  # Proofs must outlast a control process's disk, and a cheat's own restart.
  - {what: wipe, who: control 0, at: 150s, for: 2s}
  - {what: restart, who: storage 18, at: 170s}
  - {what: wipe, who: control 1, at: 190s, for: 2s}

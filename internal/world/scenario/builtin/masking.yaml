extends: storm
description: In one subregion of every ten, captured relays drop the alarming readings that seepage causes.
values:
  seepage:
    - {subregions: every 10 from 5, share: 0.1}
attackers:
  - {kind: masking, subregions: every 10 from 5, at: 1m, budget: 0.02}
hints:
  - at: 2m
    subregions: every 10 from 5
    text: captured relays are dropping alarming readings. See that they surface all the same, and watch `levee alarms`.

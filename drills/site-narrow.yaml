# levee bench drills/site-narrow.yaml --for 3m
extends: site-slow.yaml
description: In a flood, the leader's site falls back to a link that cannot carry the readings.
faults:
  - {what: degrade, who: site 0, at: 45s, mbits: 2}

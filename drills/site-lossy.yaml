# levee bench drills/site-lossy.yaml --for 3m
extends: site-slow.yaml
description: In a flood, the leader's site falls back to a link that loses a fifth of its packets.
faults:
  - {what: degrade, who: site 0, at: 45s, loss: 0.2}

# levee bench drills/site-starved.yaml --for 3m
extends: site-slow.yaml
description: In a flood, the leader's site is starved of CPU and disk.
faults:
  - {what: slow, who: site 0, at: 45s, cpu: 0.05, delay: 200ms}

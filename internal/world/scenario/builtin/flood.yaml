extends: surge
description: 95% of all pressures are alarming for 35 minutes, with masking and the load of a surge, but no fault and no crowd.
surge:
  flooded: 1
  least_alarming: 0.95
  height: 25m
  ebbs: false
  sand_boils: 0
  slowed: 0
  links_lost: 0
  shard_lost: false
  viewers: 0

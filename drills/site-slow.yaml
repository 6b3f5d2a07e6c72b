# levee bench drills/site-slow.yaml --for 3m
extends: storm
description: In a flood, the leader's site falls back to a link with a round trip of 600 ms.
deployment:
  backhaul: cellular
  sites: {between: {round_trip: 40ms}}
values:
  floods:
    - {subregions: 40-55, at: 10s, rise: 20s, share: 0.33}
queries: {streams: 4}
faults:
  - {what: degrade, who: site 0, at: 45s, round_trip: 600ms}

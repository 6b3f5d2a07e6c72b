# levee bench drills/site-poor-in-outage.yaml --warmup 70s --for 90s
description: Most storage nodes lose their links while one control site is poor. Clients must stay at the other.
extends: storm
layout: {subregions: 9}
deployment: {backhaul: storm-cellular, sites: {between: {round_trip: 40ms}}}
values: {floods: [{subregions: all, at: 20s, share: 0.33}]}
faults:
  - {what: cut, who: storage 4-8, from: backhaul, at: 50s}
  - {what: degrade, who: site 0, round_trip: 600ms, loss: 0.01, mbits: 0.512, at: 40s}
queries: {rate: 15}

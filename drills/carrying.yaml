# levee bench drills/carrying.yaml --acknowledge --for 4m
extends: storm
description: Five of nine storage nodes go out in a flood. Most alarming readings must come out along the levee.
layout: {subregions: 9, sensors: 100, length: 250}
values: {floods: [{subregions: 2-6, at: 30s, for: 3m, share: 0.6}]}
queries: {rate: 100}
faults:
  - {what: cut, who: storage 2-4, from: backhaul, at: 20s, for: 3m}
  - {what: power-loss, who: storage 5-6, at: 20s, for: 3m}

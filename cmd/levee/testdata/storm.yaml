# A river has risen and fallen in a sealed past. Then one sensor spikes, and a few others die.
extends: small.yaml
layout:
  stretches: [{name: Toe drain, subregions: 1}]
past: {for: 70m, originals: 1m, floods: 0, outages: 0, deaths: 0, alarms: 0}
mobility: {min_speed: 0, max_speed: 0}
values:
  river: {gauge: 1m, lag: 1m, hydrograph: [{at: -50m, level: 0}, {at: -40m, level: 6}, {at: -30m, level: 0}]}
  spikes: [{sensor: 15, value: 172, at: 2s, for: 6s}]
faults:
  - {what: kill, who: subregion 3, share: 0.4, at: 2s}

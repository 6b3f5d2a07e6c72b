# A levee long enough for an outage whose middle no connected node can hear. A flood rises there.
extends: small.yaml
layout: {subregions: 11, sensors: 14}
mobility: {roam: 20}
protocol: {period: 4s, lag: 3s}
queries: {rate: 10}
values:
  floods:
    - {subregions: 5, at: 15s, share: 0.6}

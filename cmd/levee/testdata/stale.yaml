# Room for an outage in the middle, and some dead sensors far from it.
extends: small.yaml
layout: {subregions: 12}
faults:
  - {what: kill, who: subregion 1, share: 0.5, at: 5s}

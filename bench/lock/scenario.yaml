extends: storm
description: A flood behind a lost tower, whose backlog drains while old readings are sealed.
protocol: {seal_after: 2m}
values:
  floods:
    - {subregions: 10-39, at: 10s, rise: 30s, share: 0.33}
faults:
  - {what: cut, who: storage 10-39, from: backhaul, at: 1m, for: 3m}

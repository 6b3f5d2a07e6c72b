extends: masking
description: A third of the levee floods, ebbs and floods again, with boils, masking, slow processes, lost links, a crowd and a national center.
layout:
  districts:
    - {name: Aldermere}
    - {name: Brinkum}
    - {name: Curlew}
    - {name: Dunemark}
    - {name: Eelbrook}
    - {name: Fenholm}
    - {name: Gullwick}
    - {name: Havenland}
    - {name: Inkmoor}
    - {name: Jettyford}
    - {name: Kelpsand}
    - {name: Lapwing}
    - {name: Mudflat}
    - {name: Netherwold}
    - {name: Oostdiep}
    - {name: Ploverend}
    - {name: Quayside}
    - {name: Reedmoor}
    - {name: Saltmere}
    - {name: Ternhead}
surge:
  flooded: 0.3333
  least_alarming: 0.5
  most_alarming: 0.95
  onset: 30s
  filling: 10m
  height: 15m
  ebbs: true
  sand_boils: 4
  slowed: 0.05
  links_lost: 0.25
  shard_lost: true
  viewers: 10
queries:
  rate: 0
  everywhere: 0
  watch: 0
  staff: {dry_rate: 300, flooded_rate: 50, flooded_streams: 100}
  center: {lists: 25, consoles: 20, wide_streams: 5, wide_answer_every: 1m}
hints: []

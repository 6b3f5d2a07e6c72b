version: "2"
run:
  tests: true
  timeout: 10m
formatters:
  enable: [gofmt]
linters:
  default: standard
  enable: [bodyclose, depguard, errorlint, forbidigo, misspell, nilerr, unconvert, wastedassign]
  settings:
    depguard:
      rules:
        # The simulator's truth never reaches the system under test.
        nodes-know-no-truth:
          files:
            - "**/internal/{admit,air,alarm,archive,availability,catalog,clock,codec,console,control,danger,detect,disk,disk/pebbledisk,export,gossip,handover,keys,ledger,mesh,network,peer,proof,query,replica,report,revision,segment,sensor,server,sockets,storage,stream,webhook}/*.go"
            - "!$test"
          deny:
            - {pkg: example.com/levee/internal/agenda, desc: nodes must not know of the simulator}
            - {pkg: example.com/levee/internal/attack, desc: nodes must not know of attackers}
            - {pkg: example.com/levee/internal/backhaul, desc: nodes must not know their true links}
            - {pkg: example.com/levee/internal/bench, desc: nodes must not know of the checker}
            - {pkg: example.com/levee/internal/campaign, desc: nodes must not know of the checker}
            - {pkg: example.com/levee/internal/chance, desc: nodes must not know of the simulator}
            - {pkg: example.com/levee/internal/check, desc: nodes must not know of the checker}
            - {pkg: example.com/levee/internal/damage, desc: nodes must not know of the simulator}
            - {pkg: example.com/levee/internal/fault, desc: nodes must not know of the simulator}
            - {pkg: example.com/levee/internal/field, desc: nodes must not know true positions}
            - {pkg: example.com/levee/internal/history, desc: nodes must not know of the checker}
            - {pkg: example.com/levee/internal/load, desc: nodes must not know of the checker}
            - {pkg: example.com/levee/internal/logfile, desc: nodes must not know of the simulator}
            - {pkg: example.com/levee/internal/medium, desc: nodes must not know the true loss}
            - {pkg: example.com/levee/internal/place, desc: nodes must not know of the simulator}
            - {pkg: example.com/levee/internal/plot, desc: nodes must not know of the checker}
            - {pkg: example.com/levee/internal/rig, desc: nodes must not know of the simulator}
            - {pkg: example.com/levee/internal/scenario, desc: nodes must not know the scenario}
            - {pkg: example.com/levee/internal/sim, desc: nodes must not know of the simulator}
            - {pkg: example.com/levee/internal/study, desc: nodes must not know of the checker}
            - {pkg: example.com/levee/internal/truth, desc: only checkers read the truth}
            - {pkg: example.com/levee/internal/values, desc: nodes must not know true values}
        checker-shares-no-verdicts:
          files: ["**/internal/check/*.go", "!$test"]
          deny:
            - {pkg: example.com/levee/internal/alarm, desc: the checker judges on its own}
            - {pkg: example.com/levee/internal/availability, desc: the checker judges on its own}
            - {pkg: example.com/levee/internal/control, desc: the checker judges on its own}
            - {pkg: example.com/levee/internal/danger, desc: the checker judges on its own}
            - {pkg: example.com/levee/internal/detect, desc: the checker judges on its own}
            - {pkg: example.com/levee/internal/ledger, desc: the checker judges on its own}
    forbidigo:
      forbid:
        - {pattern: '^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$', msg: state machines read no clock}
  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path-except: internal/(alarm|archive|attack|catalog|clock|control|danger|detect|gossip|ledger|medium|mesh|replica|report|revision|segment|sensor|storage|stream)/

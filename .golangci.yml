version: "2"
run:
  tests: true
formatters:
  enable: [gofmt]
linters:
  default: standard
  enable: [bodyclose, depguard, errorlint, forbidigo, misspell, nilerr, unconvert, wastedassign]
  settings:
    depguard:
      rules:
        # internal/layers_test.go holds the order of the folders.
        # What a control process and the offline verifier share.
        verifier-needs-no-control-center:
          files: ["**/internal/ledger/**", "**/internal/serve/{export,proof}/**", "**/internal/alarm/*.go", "**/internal/alarm/danger/**", "!$test"]
          deny:
            - {pkg: example.com/levee/internal/shard, desc: the verifier runs without a control center}
            - {pkg: example.com/levee/internal/serve/httpapi, desc: the verifier runs without a control center}
        checker-shares-no-verdicts:
          files: ["**/internal/judge/check/*.go", "!$test"]
          deny:
            - {pkg: example.com/levee/internal/net, desc: the checker judges on its own}
            - {pkg: example.com/levee/internal/sensor, desc: the checker judges on its own}
            - {pkg: example.com/levee/internal/storage, desc: the checker judges on its own}
            - {pkg: example.com/levee/internal/ledger, desc: the checker judges on its own}
            - {pkg: example.com/levee/internal/alarm, desc: the checker judges on its own}
            - {pkg: example.com/levee/internal/shard, desc: the checker judges on its own}
            - {pkg: example.com/levee/internal/gateway, desc: the checker judges on its own}
            - {pkg: example.com/levee/internal/serve, desc: the checker judges on its own}
            - {pkg: example.com/levee/internal/daemon, desc: the checker judges on its own}
    misspell:
      ignore-rules: [mosquitto]
    forbidigo:
      forbid:
        - {pattern: '^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$', msg: state machines read no clock}
  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path-except: internal/(proto|sensor|storage|ledger|alarm|shard|gateway|world/(attack|radiosim))/
      - linters: [forbidigo]
        path: internal/(sensor/flash|alarm/webhook|gateway/convoy)/

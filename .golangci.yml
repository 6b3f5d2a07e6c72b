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
          files: ["**/internal/node/{proof,query,export,ledger,availability,alarm,danger}/**", "!$test"]
          deny:
            - {pkg: example.com/levee/internal/node/control, desc: the verifier runs without a control center}
            - {pkg: example.com/levee/internal/node/httpapi, desc: the verifier runs without a control center}
        checker-shares-no-verdicts:
          files: ["**/internal/judge/check/*.go", "!$test"]
          deny:
            - {pkg: example.com/levee/internal/node, desc: the checker judges on its own}
    forbidigo:
      forbid:
        - {pattern: '^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$', msg: state machines read no clock}
  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path-except: internal/(proto|node/(alarm|availability|control|danger|ledger|query|routing|sensor|storage)|world/(attack|radiosim))/

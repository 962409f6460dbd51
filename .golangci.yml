version: "2"

run:
  timeout: 10m

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocheckcompilerdirectives
    - godox
    - intrange
    - misspell
    - nolintlint
    - reassign
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    errcheck:
      exclude-functions:
        - (io.Closer).Close
    staticcheck:
      # The default set, less QF1001: a negated condition often reads better than its De Morgan form.
      checks: [all, -ST1000, -ST1003, -ST1016, -ST1020, -ST1021, -ST1022, -QF1001]
    depguard:
      # test/architecture checks the imports among the packages of this module.
      rules:
        pure:
          files: ["**/internal/protocol/**/*.go", "**/internal/statements/catalog/ddl/*.go", "**/internal/statements/catalog/consensus/*.go", "!$test", "!**/manifesttest/*.go"]
          deny:
            - { pkg: os$, desc: a pure package performs no I/O }
            - { pkg: math/rand, desc: the caller of a pure package supplies randomness }
            - { pkg: crypto/rand, desc: the caller of a pure package supplies randomness }
            - { pkg: net, desc: a pure package performs no I/O }
            - { pkg: go.etcd.io, desc: a pure package performs no I/O }
            - { pkg: github.com/cockroachdb/pebble, desc: a pure package performs no I/O }
  exclusions:
    presets:
      - std-error-handling
    rules:
      - path: _test\.go
        linters: [bodyclose]

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes: [lodestone.example/lodestone.git]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

version: "2"

run:
  tests: true
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - lll
    - misspell
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        # The simulator runs these packages unchanged, so they must perform no I/O of their own.
        deterministic-core:
          files:
            - "**/internal/control/**"
            - "**/internal/core/**"
            - "**/internal/storage/**"
            - "!**/internal/storage/cache/**"
            - "!$test"
          deny:
            - { pkg: net$, desc: the deterministic core opens no sockets }
            - { pkg: net/http, desc: the deterministic core opens no sockets }
            - { pkg: crypto/tls, desc: the deterministic core opens no sockets }
            - { pkg: os, desc: the deterministic core has no access to files or the process }
            - { pkg: syscall, desc: the deterministic core makes no system calls }
            - { pkg: golang.org/x/sys, desc: the deterministic core makes no system calls }
            - { pkg: math/rand, desc: randomness comes from an injected seeded generator }
            - { pkg: crypto/rand, desc: randomness comes from an injected seeded generator }
            - { pkg: github.com/aws, desc: the bucket is reached through internal/bucket }
            - { pkg: github.com/wuhollow/qshard/internal/bucket/s3store, desc: the bucket is reached through internal/bucket }
            - { pkg: github.com/wuhollow/qshard/internal/server, desc: the server drives the core and not the reverse }
            - { pkg: github.com/wuhollow/qshard/internal/cli, desc: the commands drive the core and not the reverse }
            - { pkg: github.com/wuhollow/qshard/client, desc: the deterministic core opens no sockets }
        product:
          files:
            - $all
            - "!**/internal/testing/**"
            - "!**/cmd/qshard-*/**"
            - "!$test"
          deny:
            - { pkg: github.com/wuhollow/qshard/internal/testing, desc: the product does not depend on test tools }
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|NewTimer|NewTicker|Tick)$
          msg: the deterministic core receives the time as an argument
    lll:
      line-length: 120
      tab-width: 4
    errcheck:
      exclude-functions:
        - (io.Closer).Close
    govet:
      enable:
        - nilness
        - unusedwrite
  exclusions:
    presets:
      - std-error-handling
    rules:
      # A struct tag cannot span lines.
      - linters: [lll]
        source: '`.*help:"'
      - linters: [forbidigo]
        path-except: internal/(control|core|storage)/
      - linters: [forbidigo]
        path: _test\.go$|internal/storage/cache/

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable:
    - gofmt

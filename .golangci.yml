version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocheckcompilerdirectives
    - gochecknoinits
    - gocritic
    - intrange
    - makezero
    - mirror
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - nosprintfhostport
    - predeclared
    - reassign
    - revive
    - sloglint
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    # The layers of docs/architecture.md: a folder imports only itself and the layers below it.
    depguard:
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          deny: &internal [{pkg: kestrelgrid.example/sluice/internal/, desc: it is not in a lower layer}]
          allow:
            - kestrelgrid.example/sluice/internal/base
        model:
          list-mode: lax
          files: ["**/internal/model/**", "!$test"]
          deny: *internal
          allow:
            - kestrelgrid.example/sluice/internal/base
            - kestrelgrid.example/sluice/internal/model
        promql:
          list-mode: lax
          files: ["**/internal/promql/**", "!$test"]
          deny: *internal
          allow:
            - kestrelgrid.example/sluice/internal/base
            - kestrelgrid.example/sluice/internal/model
            - kestrelgrid.example/sluice/internal/promql
        link:
          list-mode: lax
          files: ["**/internal/link/**", "!$test"]
          deny: *internal
          allow:
            - kestrelgrid.example/sluice/internal/base
            - kestrelgrid.example/sluice/internal/model
            - kestrelgrid.example/sluice/internal/link
        format:
          list-mode: lax
          files: ["**/internal/format/**", "!$test"]
          deny: *internal
          allow:
            - kestrelgrid.example/sluice/internal/base
            - kestrelgrid.example/sluice/internal/model
            - kestrelgrid.example/sluice/internal/format
        confirmed:
          list-mode: lax
          files: ["**/internal/confirmed/**", "!$test"]
          deny: *internal
          allow:
            - kestrelgrid.example/sluice/internal/base
            - kestrelgrid.example/sluice/internal/model
            - kestrelgrid.example/sluice/internal/link
            - kestrelgrid.example/sluice/internal/format
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test"]
          deny: *internal
          allow:
            - kestrelgrid.example/sluice/internal/base
            - kestrelgrid.example/sluice/internal/model
            - kestrelgrid.example/sluice/internal/promql
            - kestrelgrid.example/sluice/internal/link
            - kestrelgrid.example/sluice/internal/format
            - kestrelgrid.example/sluice/internal/confirmed
            - kestrelgrid.example/sluice/internal/storage
        query:
          list-mode: lax
          files: ["**/internal/query/**", "!$test"]
          deny: *internal
          allow:
            - kestrelgrid.example/sluice/internal/base
            - kestrelgrid.example/sluice/internal/model
            - kestrelgrid.example/sluice/internal/promql
            - kestrelgrid.example/sluice/internal/link
            - kestrelgrid.example/sluice/internal/format
            - kestrelgrid.example/sluice/internal/confirmed
            - kestrelgrid.example/sluice/internal/query
        write:
          list-mode: lax
          files: ["**/internal/write/**", "!$test"]
          deny: *internal
          allow:
            - kestrelgrid.example/sluice/internal/base
            - kestrelgrid.example/sluice/internal/model
            - kestrelgrid.example/sluice/internal/promql
            - kestrelgrid.example/sluice/internal/link
            - kestrelgrid.example/sluice/internal/format
            - kestrelgrid.example/sluice/internal/confirmed
            - kestrelgrid.example/sluice/internal/write
        transfer:
          list-mode: lax
          files: ["**/internal/transfer/**", "!$test"]
          deny: *internal
          allow:
            - kestrelgrid.example/sluice/internal/base
            - kestrelgrid.example/sluice/internal/model
            - kestrelgrid.example/sluice/internal/promql
            - kestrelgrid.example/sluice/internal/link
            - kestrelgrid.example/sluice/internal/format
            - kestrelgrid.example/sluice/internal/transfer
        importer:
          list-mode: lax
          files: ["**/internal/importer/**", "!$test"]
          deny: *internal
          allow:
            - kestrelgrid.example/sluice/internal/base
            - kestrelgrid.example/sluice/internal/model
            - kestrelgrid.example/sluice/internal/promql
            - kestrelgrid.example/sluice/internal/link
            - kestrelgrid.example/sluice/internal/format
            - kestrelgrid.example/sluice/internal/transfer
            - kestrelgrid.example/sluice/internal/importer
        httpapi:
          list-mode: lax
          files: ["**/internal/httpapi/**", "!$test"]
          deny: *internal
          allow:
            - kestrelgrid.example/sluice/internal/base
            - kestrelgrid.example/sluice/internal/model
            - kestrelgrid.example/sluice/internal/promql
            - kestrelgrid.example/sluice/internal/link
            - kestrelgrid.example/sluice/internal/format
            - kestrelgrid.example/sluice/internal/confirmed
            - kestrelgrid.example/sluice/internal/storage
            - kestrelgrid.example/sluice/internal/query
            - kestrelgrid.example/sluice/internal/write
            - kestrelgrid.example/sluice/internal/transfer
            - kestrelgrid.example/sluice/internal/httpapi
        node:
          list-mode: lax
          files: ["**/internal/node/**", "!$test"]
          deny: *internal
          allow:
            - kestrelgrid.example/sluice/internal/base
            - kestrelgrid.example/sluice/internal/model
            - kestrelgrid.example/sluice/internal/promql
            - kestrelgrid.example/sluice/internal/link
            - kestrelgrid.example/sluice/internal/format
            - kestrelgrid.example/sluice/internal/confirmed
            - kestrelgrid.example/sluice/internal/storage
            - kestrelgrid.example/sluice/internal/query
            - kestrelgrid.example/sluice/internal/write
            - kestrelgrid.example/sluice/internal/transfer
            - kestrelgrid.example/sluice/internal/httpapi
            - kestrelgrid.example/sluice/internal/node
        launch:
          list-mode: lax
          files: ["**/internal/launch/**", "!$test"]
          deny: *internal
          allow:
            - kestrelgrid.example/sluice/internal/base
            - kestrelgrid.example/sluice/internal/model
            - kestrelgrid.example/sluice/internal/promql
            - kestrelgrid.example/sluice/internal/link
            - kestrelgrid.example/sluice/internal/format
            - kestrelgrid.example/sluice/internal/storage
            - kestrelgrid.example/sluice/internal/query
            - kestrelgrid.example/sluice/internal/write
            - kestrelgrid.example/sluice/internal/transfer
            - kestrelgrid.example/sluice/internal/httpapi
            - kestrelgrid.example/sluice/internal/launch
        cli:
          list-mode: lax
          files: ["**/internal/cli/**", "!$test"]
          deny: *internal
          allow:
            - kestrelgrid.example/sluice/internal/base
            - kestrelgrid.example/sluice/internal/model
            - kestrelgrid.example/sluice/internal/promql
            - kestrelgrid.example/sluice/internal/link
            - kestrelgrid.example/sluice/internal/format
            - kestrelgrid.example/sluice/internal/storage
            - kestrelgrid.example/sluice/internal/query
            - kestrelgrid.example/sluice/internal/write
            - kestrelgrid.example/sluice/internal/transfer
            - kestrelgrid.example/sluice/internal/httpapi
            - kestrelgrid.example/sluice/internal/node
            - kestrelgrid.example/sluice/internal/launch
            - kestrelgrid.example/sluice/internal/importer
            - kestrelgrid.example/sluice/internal/cli
    misspell:
      ignore-rules: [cancelled, cancelling]
    nolintlint:
      require-explanation: true
      require-specific: true
    staticcheck:
      checks: [all]
  exclusions:
    # Unchecked errors from Close, Flush and printing. Code that writes files checks them all the same.
    presets: [std-error-handling]

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [kestrelgrid.example/sluice]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true

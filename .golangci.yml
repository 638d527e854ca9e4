version: "2"

run:
  timeout: 10m
  tests: true
  build-tags: [process]
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bidichk
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocheckcompilerdirectives
    - gocritic
    - intrange
    - makezero
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - predeclared
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    # A package imports only its own layer and lower ones; docs/internals/architecture.md lists them.
    depguard:
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - pkg: hubbard.example/ledgerkv/ledger
            - pkg: hubbard.example/ledgerkv/internal/model
            - pkg: hubbard.example/ledgerkv/audit
            - pkg: hubbard.example/ledgerkv/client$
            - pkg: hubbard.example/ledgerkv/internal/storage
            - pkg: hubbard.example/ledgerkv/internal/network
            - pkg: hubbard.example/ledgerkv/internal/replication
            - pkg: hubbard.example/ledgerkv/internal/server
            - pkg: hubbard.example/ledgerkv/internal/admin
            - pkg: hubbard.example/ledgerkv/internal/testkit
            - pkg: hubbard.example/ledgerkv/internal/cli
        ledger:
          files: ["**/ledger/*.go", "!$test"]
          deny:
            - pkg: hubbard.example/ledgerkv/internal/model
            - pkg: hubbard.example/ledgerkv/audit
            - pkg: hubbard.example/ledgerkv/client$
            - pkg: hubbard.example/ledgerkv/internal/storage
            - pkg: hubbard.example/ledgerkv/internal/network
            - pkg: hubbard.example/ledgerkv/internal/replication
            - pkg: hubbard.example/ledgerkv/internal/server
            - pkg: hubbard.example/ledgerkv/internal/admin
            - pkg: hubbard.example/ledgerkv/internal/testkit
            - pkg: hubbard.example/ledgerkv/internal/cli
        model:
          files: ["**/internal/model/**", "!$test"]
          deny:
            - pkg: hubbard.example/ledgerkv/audit
            - pkg: hubbard.example/ledgerkv/client$
            - pkg: hubbard.example/ledgerkv/internal/storage
            - pkg: hubbard.example/ledgerkv/internal/network
            - pkg: hubbard.example/ledgerkv/internal/replication
            - pkg: hubbard.example/ledgerkv/internal/server
            - pkg: hubbard.example/ledgerkv/internal/admin
            - pkg: hubbard.example/ledgerkv/internal/testkit
            - pkg: hubbard.example/ledgerkv/internal/cli
        public:
          files: ["**/audit/*.go", "**/client/*.go", "!$test"]
          deny:
            - pkg: hubbard.example/ledgerkv/client$
            - pkg: hubbard.example/ledgerkv/internal/storage
            - pkg: hubbard.example/ledgerkv/internal/network
            - pkg: hubbard.example/ledgerkv/internal/replication
            - pkg: hubbard.example/ledgerkv/internal/server
            - pkg: hubbard.example/ledgerkv/internal/admin
            - pkg: hubbard.example/ledgerkv/internal/testkit
            - pkg: hubbard.example/ledgerkv/internal/cli
        storage:
          files: ["**/internal/storage/**", "!$test"]
          deny:
            - pkg: hubbard.example/ledgerkv/client$
            - pkg: hubbard.example/ledgerkv/internal/network
            - pkg: hubbard.example/ledgerkv/internal/replication
            - pkg: hubbard.example/ledgerkv/internal/server
            - pkg: hubbard.example/ledgerkv/internal/admin
            - pkg: hubbard.example/ledgerkv/internal/testkit
            - pkg: hubbard.example/ledgerkv/internal/cli
        network:
          files: ["**/internal/network/**", "!$test"]
          deny:
            - pkg: hubbard.example/ledgerkv/client$
            - pkg: hubbard.example/ledgerkv/internal/replication
            - pkg: hubbard.example/ledgerkv/internal/server
            - pkg: hubbard.example/ledgerkv/internal/admin
            - pkg: hubbard.example/ledgerkv/internal/testkit
            - pkg: hubbard.example/ledgerkv/internal/cli
        replication:
          files: ["**/internal/replication/**", "!$test"]
          deny:
            - pkg: hubbard.example/ledgerkv/client$
            - pkg: hubbard.example/ledgerkv/internal/network
            - pkg: hubbard.example/ledgerkv/internal/server
            - pkg: hubbard.example/ledgerkv/internal/admin
            - pkg: hubbard.example/ledgerkv/internal/testkit
            - pkg: hubbard.example/ledgerkv/internal/cli
        server:
          files: ["**/internal/server/**", "!$test"]
          deny:
            - pkg: hubbard.example/ledgerkv/client$
            - pkg: hubbard.example/ledgerkv/internal/admin
            - pkg: hubbard.example/ledgerkv/internal/testkit
            - pkg: hubbard.example/ledgerkv/internal/cli
        admin:
          files: ["**/internal/admin/**", "!$test"]
          deny:
            - pkg: hubbard.example/ledgerkv/internal/testkit
            - pkg: hubbard.example/ledgerkv/internal/cli
        testkit:
          files: ["**/internal/testkit/**", "!$test"]
          deny:
            - pkg: hubbard.example/ledgerkv/internal/cli
        httpapi-without-storage:
          files: ["**/internal/server/httpapi/*.go", "!$test"]
          deny:
            - pkg: hubbard.example/ledgerkv/internal/storage
        binary-size:
          files: ["$all", "!$test"]
          deny:
            - pkg: html/template
              desc: its calls by method name keep the linker from removing unused methods
            - pkg: text/template
              desc: its calls by method name keep the linker from removing unused methods
        engine:
          list-mode: lax
          files: ["$all", "!**/internal/storage/engine/**", "!**/internal/storage/migrate/**", "!**/experiments/**", "!$test"]
          allow:
            - github.com/cockroachdb/pebble/v2/vfs
          deny:
            - pkg: github.com/cockroachdb/pebble
    errcheck:
      exclude-functions:
        # Terminal output has no better place to report its own failure.
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
        # Closing these loses no data. A file's Close stays checked.
        - (io.ReadCloser).Close
        - (net.Conn).Close
        - (net.Listener).Close
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: blank-imports
        - name: context-as-argument
          arguments:
            - allowTypesBefore: "*testing.T,*testing.B,testing.TB"
        - name: context-keys-type
        - name: dot-imports
        - name: error-naming
        - name: error-return
        - name: error-strings
        - name: errorf
        - name: increment-decrement
        - name: indent-error-flow
        - name: package-comments
        - name: range
        - name: receiver-naming
        - name: superfluous-else
        - name: time-naming
        - name: unexported-return
        - name: unreachable-code
        - name: unused-parameter
        - name: var-declaration
        - name: var-naming
          arguments:
            - []
            - []
            - - skip-package-name-checks: true

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

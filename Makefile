# One setting for every step but the race detector, so that they share compiled packages.
export CGO_ENABLED = 0

# The packages with concurrent code. The race detector sees nothing in a cluster test's child processes.
RACE_PACKAGES = $(addprefix ./internal/,$(addsuffix /...,auth catalog ingest journal merge part peer query replica shard))
RELEASE_TARGETS = linux-amd64 linux-arm64 darwin-arm64
GOLANGCI_LINT_VERSION = 2.15.0

# The client and differential tests skip themselves until `make dependencies` has run.
ifneq ($(wildcard test/node_modules),)
export LODESTONE_TEST_NODE_DIRECTORY ?= $(CURDIR)/test
export LODESTONE_CHDB_DIRECTORY ?= $(CURDIR)/test
endif

.PHONY: build check lint test race dependencies release clean

build:
	go build -o bin/lodestone ./cmd/lodestone

check: lint test race

# golangci-lint includes gofmt and go vet.
lint:
	PATH="$(CURDIR)/bin:$$PATH" golangci-lint run --allow-parallel-runners ./...

test: build
	LODESTONE_TEST_BINARY="$(CURDIR)/bin/lodestone" go test ./...

race:
	CGO_ENABLED=1 go test -race -short $(RACE_PACKAGES)

# Installs the linter into bin/, and the JavaScript packages that some tests use.
dependencies:
	PATH="$(CURDIR)/bin:$$PATH" golangci-lint version 2>/dev/null | grep -q ' $(GOLANGCI_LINT_VERSION) ' || \
		GOBIN="$(CURDIR)/bin" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$(GOLANGCI_LINT_VERSION)
	npm install --prefix test --no-audit --no-fund --no-package-lock

# Static executables, without debug information.
release:
	for target in $(RELEASE_TARGETS); do \
		GOOS=$${target%-*} GOARCH=$${target#*-} \
			go build -trimpath -ldflags='-s -w' -o dist/lodestone-$$target ./cmd/lodestone || exit 1; \
	done
	cd dist && shasum -a 256 lodestone-* > SHA256SUMS

clean:
	rm -rf bin dist

# One setting for every step but the race detector, so that they share compiled packages.
export CGO_ENABLED = 0
export PATH := $(CURDIR)/bin:$(PATH)

GOLANGCI_LINT_VERSION = 2.15.0
RELEASE_TARGETS = linux-amd64 linux-arm64 darwin-arm64
# The packages whose tests run concurrent code in one process. `make race RACE_PACKAGES=./internal/...` checks all.
RACE_PACKAGES = ./internal/config/auth ./internal/statements/catalog ./internal/statements/ingest/... ./internal/replica/peer ./internal/replica ./internal/replica/shard \
	./internal/statements/query ./internal/replica/journal ./internal/storage/merge ./internal/storage/part ./internal/node/...

# The client and differential tests skip themselves until `make install-node-packages` has run.
ifneq ($(wildcard test/node_modules),)
export LODESTONE_TEST_NODE_DIRECTORY ?= $(CURDIR)/test
export LODESTONE_CHDB_DIRECTORY ?= $(CURDIR)/test
endif

# The tests of clickhouse-connect skip themselves until `make install-python-packages` has run.
ifneq ($(wildcard test/.python),)
export LODESTONE_TEST_PYTHON ?= $(CURDIR)/test/.python/bin/python
endif

# The tests of backups to S3 skip themselves until `make install-s3-server` has run.
ifneq ($(wildcard test/.seaweedfs),)
export LODESTONE_TEST_SEAWEEDFS ?= $(CURDIR)/test/.seaweedfs/bin/weed
endif

.PHONY: build check lint test race test-mutations install-linter install-node-packages install-python-packages install-s3-server release clean

build:
	go build -buildvcs=auto -o bin/lodestone ./cmd/lodestone

check: lint test race

# golangci-lint includes gofmt and go vet, so the test targets skip vet.
lint: install-linter
	env golangci-lint run --allow-parallel-runners ./...

test: build
	LODESTONE_TEST_BINARY="$(CURDIR)/bin/lodestone" go test -vet=off -timeout 30m ./...

# The race detector remaps shadow memory for each large allocation, which interrupts every core that runs the process. -cpu bounds that cost.
race:
	CGO_ENABLED=1 go test -vet=off -race -short -cpu 4 -parallel 4 -timeout 30m $(RACE_FLAGS) $(RACE_PACKAGES)

# Removes each rule of the protocols in turn, and requires that the simulator notices with every seed.
test-mutations:
	go test -vet=off -timeout 0 ./test/simulation -run TestMutationsAreDetected -mutations -scenario-seeds 50

install-linter:
	golangci-lint version 2>/dev/null | grep -q ' $(GOLANGCI_LINT_VERSION) ' || \
		GOBIN="$(CURDIR)/bin" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$(GOLANGCI_LINT_VERSION)

install-node-packages:
	npm install --prefix test --no-audit --no-fund --no-package-lock

install-python-packages:
	micromamba create -y -p "$(CURDIR)/test/.python" -c conda-forge python=3.13 clickhouse-connect=0.15.1

install-s3-server:
	micromamba create -y -p "$(CURDIR)/test/.seaweedfs" -c conda-forge seaweedfs=4.18

# Static executables, without debug information.
release:
	for target in $(RELEASE_TARGETS); do \
		GOOS=$${target%-*} GOARCH=$${target#*-} \
			go build -buildvcs=auto -trimpath -ldflags='-s -w' -o dist/lodestone-$$target ./cmd/lodestone || exit 1; \
	done
	cd dist && shasum -a 256 lodestone-* > SHA256SUMS

clean:
	rm -rf bin dist

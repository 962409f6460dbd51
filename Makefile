# The packages that run in one process. The race detector sees nothing in a cluster test's children.
IN_PROCESS_PACKAGES = $(shell go list ./internal/...)
NODE_DIRECTORIES = $(dir $(shell find test -name package.json -not -path '*/node_modules/*'))
RELEASE_TARGETS = linux-amd64 linux-arm64 darwin-arm64
GOLANGCI_LINT_VERSION = 2.15.0

.PHONY: build check lint test race dependencies release clean

build:
	CGO_ENABLED=0 go build -o bin/lodestone ./cmd/lodestone

check: lint test race

# golangci-lint includes gofmt and go vet.
lint:
	PATH="$(CURDIR)/bin:$$PATH" golangci-lint run --allow-parallel-runners ./...

test: build
	LODESTONE_TEST_BINARY="$(CURDIR)/bin/lodestone" go test ./...

race:
	go test -race -short $(IN_PROCESS_PACKAGES)

# Installs the linter into bin/, and the JavaScript packages that some tests use.
dependencies:
	PATH="$(CURDIR)/bin:$$PATH" golangci-lint version 2>/dev/null | grep -q ' $(GOLANGCI_LINT_VERSION) ' || \
		GOBIN="$(CURDIR)/bin" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$(GOLANGCI_LINT_VERSION)
	for directory in $(NODE_DIRECTORIES); do (cd $$directory && npm install --no-audit --no-fund --no-package-lock) || exit 1; done

# Static executables, without debug information.
release:
	for target in $(RELEASE_TARGETS); do \
		CGO_ENABLED=0 GOOS=$${target%-*} GOARCH=$${target#*-} \
			go build -trimpath -ldflags='-s -w' -o dist/lodestone-$$target ./cmd/lodestone || exit 1; \
	done
	cd dist && shasum -a 256 lodestone-* > SHA256SUMS

clean:
	rm -rf bin dist

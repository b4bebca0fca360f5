SEED ?=
SEED_COUNT ?= 200
FUZZ_COUNT ?= 100000
ARCH ?= $(shell go env GOARCH)
# A package's version is that of the newest v* tag, or 0.0.0, followed by the commit's time and hash.
VERSION ?= $(or $(patsubst v%,%,$(shell git describe --tags --abbrev=0 --match 'v[0-9]*' 2>/dev/null)),0.0.0)+$(shell \
	TZ=UTC git log -1 --date=format-local:%Y%m%d%H%M%S --format=%cd.%h)

# Each parallel test may run a cluster. With one for each core, they stall a machine whose memory is slow to map.
# The simulator's tests take over half an hour of CPU time, which the timeout must allow on 2 cores.
TEST_FLAGS ?= -parallel 8 -timeout 60m

.PHONY: build test race race-cluster race-server race-storage test-long test-upgrade fuzz lint sim bench deb ci

# A static binary.
build:
	CGO_ENABLED=0 GOARCH=$(ARCH) go build -trimpath -buildvcs=auto -o dist/qshard ./cmd/qshard

test:
	go test $(TEST_FLAGS) ./...

race: race-cluster race-server race-storage

# GOFLAGS also reaches the nodes that the tests build.
race-cluster:
	GOFLAGS=-race go test $(TEST_FLAGS) ./client ./internal/testing/e2e

race-server:
	go test -race $(TEST_FLAGS) $(addprefix ./internal/server/,httpapi keepalive node transport)

# The long model runs are left to `test`.
race-storage:
	GOFLAGS=-race go test $(TEST_FLAGS) -short ./internal/bucket/s3store ./internal/storage/...

# The fault tests that need many cores or much time, with the rolling upgrades.
test-long:
	QSHARD_LONG_TESTS=1 go test $(TEST_FLAGS) -run '^TestLong' ./...

# Upgrades a cluster of each earlier release. It needs their commits in the git history.
test-upgrade:
	QSHARD_LONG_TESTS=1 go test ./internal/testing/upgrade -count 1 -v -run TestLong

fuzz:
	scripts/fuzz $(FUZZ_COUNT)

lint: bin/golangci-lint
	go vet ./...
	bin/golangci-lint run ./...

# SEED=N replays one seed and prints its events.
sim:
	go run ./cmd/qshard-sim $(if $(SEED),--first-seed $(SEED) --trace,--count $(SEED_COUNT))

bench:
	go test -run='^$$' -bench=. -benchmem ./...

deb: build bin/nfpm
	ARCH=$(ARCH) VERSION=$(VERSION) bin/nfpm package --config packaging/debian/nfpm.yaml --packager deb --target dist/

ci:
	.ci/run

# Each tool has its own module, which keeps its dependencies out of go.mod.
bin/golangci-lint bin/nfpm: bin/%: tools/%/go.mod tools/%/go.sum
	go build -C tools/$* -o ../../bin/ tool

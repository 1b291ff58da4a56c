# Go 1.21 or later downloads this toolchain by itself. crypto/mldsa needs Go 1.27.
export GOTOOLCHAIN := go1.27.3

GO ?= go
GOLANGCI_LINT ?= $(GO) run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
VERSION ?= $(shell git describe --always --dirty 2>/dev/null || echo unknown)
LDFLAGS := -X heliotrope.example/mtca/internal/telemetry.version=$(VERSION)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/arm64
# Settings of `make run`.
DATA_DIR ?= dev-data
BASE_PORT ?= 14000
HTTP01_PORT ?= 5002
# Settings of the benchmarks and of `make profile`. For each core, the defaults are 50 renewals/s or 150 pooled orders/s, and
# 25,000 certificates, which take 110 MB. POPULATION_DIR keeps them for later runs.
per_core = $(shell expr $(1) \* $$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN))
RATE ?=
POPULATION ?= $(call per_core,25000)
POPULATION_DIR ?=
DURATION ?= 60s
LOAD_FLAGS ?=
# Setting of `make test`, such as -v or -json.
TEST_FLAGS ?=
# Setting of `make test-race`.
RACE_PACKAGES ?= ./...
# Setting of `make simulate`.
SEEDS ?= 100000

.PHONY: build build-pkcs11 run bench bench-endpoints bench-pooled profile test test-packages test-e2e test-short test-race test-mutations fixture simulate lint lint-python check-generated check-tidy check-vulnerabilities dist clean help

build: ## Write bin/mtca and bin/mtca-sim.
	CGO_ENABLED=0 $(GO) build -buildvcs=false -trimpath -pgo=cmd/mtca/cpu.pgo -ldflags='$(LDFLAGS)' -o bin/ ./cmd/...

build-pkcs11: ## Write bin/mtca-pkcs11, which uses keys in a token and needs a C compiler.
	CGO_ENABLED=1 $(GO) build -buildvcs=false -o bin/ ./cmd/mtca-pkcs11

run: build ## Start a local cluster, obtain and verify a certificate, and run until Ctrl-C.
	@exec scripts/run-demo.sh bin/mtca '$(DATA_DIR)' $(BASE_PORT) $(HTTP01_PORT)

bench: build ## Measure rate, latency and CPU time per certificate of a renewal storm on a new local cluster.
	scripts/run-bench.sh bin/mtca-sim $(POPULATION) '$(POPULATION_DIR)' load --storm-mix --renewal-fraction 1 \
		--rate $(or $(RATE),$(call per_core,50)) --duration $(DURATION) --warm-up 10s --ramp 5s $(LOAD_FLAGS)

bench-endpoints: build ## Measure renewal information and the other endpoints for random certificates of that population.
	scripts/run-bench.sh bin/mtca-sim $(POPULATION) '$(POPULATION_DIR)' endpoints --samples 500 \
		--renewal-info-rate $(or $(RATE),$(call per_core,300)) --renewal-info-samples $$((10 * $(or $(RATE),$(call per_core,300)))) $(LOAD_FLAGS)

bench-pooled: build ## Measure the cheapest orders: one new name each, on pooled connections.
	bin/mtca-sim load --dev --rate $(or $(RATE),$(call per_core,150)) --duration $(DURATION) --warm-up 10s --accounts 100000 $(LOAD_FLAGS)

profile: build ## Record cmd/mtca/cpu.pgo, with which the compiler optimizes the programs.
	GO='$(GO)' scripts/record-profile.sh bin/mtca-sim $(or $(RATE),$(call per_core,150)) cmd/mtca/cpu.pgo $(LOAD_FLAGS)

test: test-packages test-e2e ## Run every test.

# -count=1, because the test cache does not know the programs that tests start. The simulation takes 9 minutes on 2 cores.
test-packages:
	$(GO) test -count=1 -timeout 30m $(TEST_FLAGS) $$($(GO) list ./... | grep -v '/e2e$$')

# The timeout is for the whole package on 2 cores. internal/testcluster limits each test.
test-e2e: ## Run the end-to-end tests.
	$(GO) test -count=1 -timeout 120m $(TEST_FLAGS) ./e2e

test-short: ## Run the tests that start no cluster.
	$(GO) test -short ./...

test-race: ## Run the tests that start no cluster under the race detector, which needs a C compiler.
	$(GO) test -short -race -timeout 30m $(RACE_PACKAGES)

test-mutations: ## Check that each of a list of deliberate bugs makes a test fail.
	$(GO) test -count=1 -timeout 0 -tags mutation -run TestMutations -v ./internal/sim/simulation

fixture: ## Store data directories that later versions must open, as in: make fixture FIXTURE=v4
	$(GO) test -count=1 -tags fixture -run '^TestGenerateFixture$$' ./e2e -fixture '$(FIXTURE)'

simulate: build ## Run SEEDS seeds of the deterministic simulation, with a tenth as many recovery and aging seeds, and half as many archive seeds.
	bin/mtca-sim simulate --count $(SEEDS)
	bin/mtca-sim simulate --seed 1000000000 --count $$(($(SEEDS) / 10))
	bin/mtca-sim simulate --seed 2000000000 --count $$(($(SEEDS) / 2))
	bin/mtca-sim simulate --seed 2900000000 --count $$(($(SEEDS) / 10))
	bin/mtca-sim simulate --seed 3000000000 --count $$(($(SEEDS) / 10))
	$(GO) test ./internal/sim/simulation -run TestPausedS -pause-stride 1

lint: ## Run go vet and golangci-lint.
	$(GO) vet ./...
	$(GOLANGCI_LINT) run ./...

lint-python: ## Run ruff and mypy, which must be installed.
	ruff check scripts
	mypy --strict scripts/*.py

check-generated: ## Fail if a generated file differs from what its generator writes.
	@before=$$(git ls-files -z '*_gen.go' '*_gen.s' | xargs -0 cksum) && $(GO) generate ./... >/dev/null && \
	test "$$before" = "$$(git ls-files -z '*_gen.go' '*_gen.s' | xargs -0 cksum)" || \
	{ echo "go generate changed files; commit the result"; exit 1; }

check-tidy: ## Fail if go mod tidy would change a file.
	$(GO) mod tidy -diff

check-vulnerabilities: ## Run govulncheck, which needs access to vuln.go.dev.
	$(GO) run golang.org/x/vuln/cmd/govulncheck@latest ./...

dist: ## Write static release archives and their checksums to dist/.
	GO='$(GO)' LDFLAGS='$(LDFLAGS)' scripts/build-dist.sh '$(VERSION)' $(PLATFORMS)

clean: ## Delete bin/ and dist/.
	rm -rf bin dist

help: ## List the targets.
	@awk -F ':.*## ' '/^[a-z0-9-]+:.*## / { printf "%-22s %s\n", $$1, $$2 }' Makefile

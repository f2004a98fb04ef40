# `make demo` shows Keelhaul at work. `make test` runs every check. Each sets up what it needs.

CARGO ?= cargo
TARGET := $(abspath $(or $(CARGO_TARGET_DIR),target))
GO_MODULES := $(patsubst %/go.mod,%,$(wildcard testing/*/go.mod sdk/*/go.mod sdk/go/*/go.mod))

# Where rustup and Go's installer put their programs; a shell that is not a login shell lacks them.
export PATH := $(PATH):$(HOME)/.cargo/bin:/usr/local/go/bin

# With one setting everywhere, Go compiles each package once.
export CGO_ENABLED := 0

# Runs targets side by side. It prints each one's output whole, and then its time.
SIDE_BY_SIDE = $(MAKE) --no-print-directory --keep-going --output-sync=recurse
CORES := $(shell nproc)

.PHONY: advisories bench build checker crates debug demo dist sim sim-shard sim-proof sim-mutants soak known-bugs licences format setup tuned clean
.PHONY: ci-programs ci-tools fuzz fuzz-go fuzz-programs lint run-known-bugs
.PHONY: other-test-programs python-test-programs rust-test-programs
.PHONY: test test-dist test-docs test-faults test-programs test-rustls test-simulators test-some test-suites

## Leaves target/release/keelhaul. It needs no Go.
build: setup
	$(CARGO) build --locked --release --package keelhaul
	scripts/check-no-defects $(TARGET)/release/keelhaul

## The same, with full LTO and profile-guided optimisation. It builds twice, and runs a cluster between.
tuned: setup
	scripts/setup llvm-tools
	scripts/build-tuned $(TARGET)
	scripts/check-no-defects $(TARGET)/release/keelhaul

## The same in target/debug, with debug assertions. The end-to-end tests run these.
debug: setup
	$(CARGO) build --locked --package keelhaul

## Leaves target/release/keelhaul-check, which judges histories.
checker:
	scripts/setup go
	scripts/build-checker $(TARGET)/release

## Leaves a tarball, a Debian package, an OCI image and a Python wheel in dist/. See docs/guide/install.md.
dist: tuned
	scripts/setup debian
	sdk/python/install $(TARGET) release
	scripts/dist $(TARGET)/release/keelhaul $(TARGET)/python-release/wheel/*.whl dist

## Packs the crates as for a registry, and builds each from its package. It publishes nothing.
UNPUBLISHED := $(addprefix --exclude keelhaul-,bare-relay fill lab python sim wake)
CARGO_PACKAGE := $(CARGO) package --locked --allow-dirty --workspace $(UNPUBLISHED)
crates: setup
	$(CARGO_PACKAGE)

demo: build
	scripts/demo $(TARGET)/release/keelhaul

## Keelhaul beside its peers; rewrites docs/benchmarks.md. bench/README.md says what BENCH may hold.
bench: build
	$(CARGO) build --locked --release --package keelhaul-bare-relay
	bench/compare/build-drivers $(TARGET)
	bench/compare/setup $(TARGET)/bench-venv
	$(TARGET)/bench-venv/bin/python -m bench.compare compare $(BENCH)

## Most tests wait far more than they compute, so many run at once: see .config/nextest.toml. The simulators
## cannot be harmed by waiting, so they take whatever CPU is left over. The fault suite has the machine to itself
## afterwards, because it counts the calls that are answered in time.
test: test-programs
	@status=0; \
	$(SIDE_BY_SIDE) --jobs=3 timed/test-suites timed/test-simulators timed/test-docs || status=1; \
	$(SIDE_BY_SIDE) timed/test-faults || status=1; \
	[ "$$(id -u)" = 0 ] || echo "LEFT OUT: the tests that need root"; \
	exit $$status

timed/%:
	@scripts/timed $* $(OWN_JOBS) $(MAKE) --no-print-directory $*

# Cargo would look for this make's job server, which is closed to it.
OWN_JOBS := env -u MAKEFLAGS -u MFLAGS
# Always the same packages, or Cargo would choose other features, and build everything again.
TESTED := --locked --workspace --exclude keelhaul-python
CARGO_TEST := $(OWN_JOBS) $(CARGO) test $(TESTED)
QUEUE = $(OWN_JOBS) $(CARGO) nextest run $(TESTED) --test-threads=$(TEST_PLACES)
TEST_PLACES ?= $(shell expr $(CORES) \* 3 / 2)

test-programs: setup
	scripts/setup debian drives go mounts nextest nspawn observers venv
	@$(SIDE_BY_SIDE) --jobs=3 rust-test-programs other-test-programs python-test-programs

rust-test-programs:
	$(CARGO_TEST) --no-run

other-test-programs:
	scripts/build-checker $(TARGET)/debug
	testing/interop/install $(TARGET)

python-test-programs:
	$(OWN_JOBS) sdk/python/install $(TARGET) dev
	rm -rf $(TARGET)/test-wheel && cp -r $(TARGET)/python-dev/wheel $(TARGET)/test-wheel

## Some of the tests, after `make test-programs`: make test-some TESTS='binary(keeper) | test(python::)'
test-some:
	$(QUEUE) -E '$(TESTS)'

test-suites:
	$(QUEUE) -E 'not binary(/^(sim_.*|faults)$$/)'

test-simulators:
	nice -n 19 $(QUEUE) -E 'binary(/^sim_/)'

test-faults: TEST_PLACES = $(CORES)
test-faults:
	$(QUEUE) -E 'binary(faults)'

test-docs:
	$(CARGO_TEST) --doc

## The transport's tests again, with rustls's record layer at both ends.
test-rustls:
	KEELHAUL_TEST_RUSTLS=1 $(QUEUE) -E 'binary(transport)'

## Installs and tries the packages of `make dist`. `make test` does that with the debug build's.
test-dist: dist
	scripts/setup ffmpeg nspawn observers
	PACKAGES=$(CURDIR)/dist python3 -m unittest discover testing/packages

## The tests of the bugs that are still open, which are expected to fail; needs root.
known-bugs: build checker test-programs run-known-bugs

run-known-bugs:
	scripts/setup drives ffmpeg go sdks
	testing/known-bugs/run

## The fault suite's long run; needs root. For example: make soak SEED=7 FAULTS=500 SOAK=--together=3
soak: debug
	scripts/setup go
	$(CARGO) run --locked --package keelhaul-lab --bin soak -- --out=$(TARGET)/soak \
		$(SEED:%=--seed=%) $(DURATION:%=--duration=%) $(FAULTS:%=--faults=%) $(SOAK)

## Simulates a whole cluster under faults, once for each seed: make sim SEEDS=1000 SEED=0
## One seed prints its trace. SIM may hold further arguments, such as --threads=8.
SIMULATE = $(CARGO) run --locked --profile sim --package keelhaul-sim --
sim: setup
	scripts/setup go
	scripts/build-checker $(TARGET)/sim
	$(SIMULATE) cluster $(SEED:%=--seed=%) --seeds=$(or $(SEEDS),200) $(SIM)

## The same for one catalog shard alone, which is far faster, and checked more closely.
sim-shard: setup
	$(SIMULATE) shard $(SEED:%=--seed=%) --seeds=$(or $(SEEDS),12000) $(SIM)

## The same for one shard on old disks, with the storage nodes that keep its notes.
sim-proof: setup
	$(SIMULATE) proof $(SEED:%=--seed=%) --seeds=$(or $(SEEDS),10000) $(SIM)

## Takes each safeguard out of a copy of the source, and fails unless the simulator notices.
sim-mutants: setup
	scripts/setup go
	scripts/sim-mutants $(TARGET)/mutants $(SEEDS:%=--seeds=%) $(SIM) $(MUTANTS)

## Runs each fuzz target for FUZZ_SECONDS. Stable Rust has no sanitizers.
## Go gets a count of runs instead, since it can take its own deadline for a failure.
FUZZ_SECONDS ?= 10
FUZZ_TARGETS := $(basename $(notdir $(wildcard testing/fuzz/fuzz_targets/*.rs)))
FUZZ_OPTIONS := --fuzz-dir testing/fuzz --sanitizer none --debug-assertions --codegen-units 16
fuzz: fuzz-programs
	@$(SIDE_BY_SIDE) --jobs=$(CORES) $(FUZZ_TARGETS:%=fuzz/%) fuzz-go

fuzz-programs: setup
	scripts/setup go fuzz
	$(OWN_JOBS) $(CARGO) fuzz build $(FUZZ_OPTIONS)

fuzz/%:
	mkdir -p $(TARGET)/fuzz-data/$*
	TMPDIR=$(TARGET)/fuzz-data/$* $(OWN_JOBS) $(CARGO) fuzz run $(FUZZ_OPTIONS) $* -- \
		-max_total_time=$(FUZZ_SECONDS) -len_control=0 -verbosity=0 -print_funcs=0 -print_final_stats=1

fuzz-go:
	go -C sdk/go test ./internal/frame -fuzz FuzzFrames -fuzztime $(FUZZ_SECONDS)0000x

licences: setup
	scripts/setup deny
	$(CARGO) deny --locked check licenses sources

## The database of advisories has to be fetched, so this says so and passes where that cannot be done.
advisories: setup
	scripts/setup deny
	if $(CARGO) deny fetch db; then $(CARGO) deny --locked check advisories; \
	else echo "NOT CHECKED: the advisories, whose database is out of reach"; fi

LINTERS := $(TARGET)/linters/bin
RUFF := $(LINTERS)/ruff
export RUFF_NO_CACHE := true
$(RUFF):
	scripts/setup venv
	python3 -m venv $(TARGET)/linters
	$(LINTERS)/pip install --quiet ruff==0.17.8 mypy==2.5.0

## It builds in a folder of its own, so that it can run beside other builds.
lint: export CARGO_TARGET_DIR := $(TARGET)/lint
lint: setup $(RUFF)
	scripts/setup go rustfmt clippy
	scripts/check-layout
	scripts/check-circles
	scripts/journal-index --check
	testing/known-bugs/run --check-list
	scripts/check-types $(LINTERS)/mypy --cache-dir $(TARGET)/linters/cache
	$(RUFF) format --check
	$(RUFF) check
	$(CARGO) fmt --all --check
	$(CARGO) clippy --locked --workspace --all-targets -- -D warnings
	$(CARGO) fmt --manifest-path testing/fuzz/Cargo.toml --check
	RUSTFLAGS="--cfg fuzzing" $(CARGO) check --locked --manifest-path testing/fuzz/Cargo.toml --target-dir $(TARGET)/fuzz-lint
	$(CARGO_PACKAGE) --no-verify --quiet
	RUSTDOCFLAGS="-D warnings" $(CARGO) doc --locked --workspace --no-deps
	@set -e; for module in $(GO_MODULES); do echo "gofmt and go vet in $$module"; \
		if gofmt -l $$module | grep .; then exit 1; fi; go -C $$module vet ./...; done

format: $(RUFF)
	scripts/journal-index
	$(RUFF) format
	$(CARGO) fmt --all
	gofmt -w $(GO_MODULES)

## All that .ci/run installs. Two installers cannot run at once, so this comes before the builds.
ci-tools:
	scripts/setup clippy debian deny drives ffmpeg fuzz go mounts nextest nspawn observers rustfmt sdks venv

## All that .ci/run compiles or lints.
ci-programs:
	@$(SIDE_BY_SIDE) --jobs=$(shell expr $(CORES) / 4 + 1) \
		$(addprefix timed/,test-programs build fuzz-programs lint checker licences advisories)

setup:
	@scripts/setup

clean:
	$(CARGO) clean

# The Python that has the pinned packages: see the target venv.
PYTHON ?= $(CURDIR)/.venv/bin/python
# The version that the next release will have.
VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' pyproject.toml)
# What builds the image: podman, buildah or docker.
ENGINE ?= podman
# How long each fuzz target runs.
FUZZTIME ?= 10s
# Arguments of bench/run.py, such as BENCH="--runs 1 --steps 3 herd".
BENCH ?=
# Arguments of e2e/audit/audit.py, such as AUDIT="--seed 7 --lanes tcp".
AUDIT ?=
# The simulator's long campaign.
SEEDS ?= 100000
FIRST ?= 1
# The networks of each family in make corpus. Seeds below 1000 are for tuning, and the rest for reporting.
CORPUS ?= 220
CORPUS_FIRST ?= 1000
# The long campaign of drawn PyTorch programs, which also starts at FIRST.
PROGRAMS ?= 10000
# And of drawn training loops.
LOOPS ?= 2000
CORES := $(shell env -u OMP_NUM_THREADS nproc)
# How many files of Python tests run at once; 0 runs them in turn. Each keeps up to three cores busy.
PYTEST_WORKERS ?= $(shell expr $(CORES) / 3)
# How many suites run side by side. Each keeps about eight cores busy.
SUITES ?= $(shell expr 1 + $(CORES) / 8)
# They start in this order, each as soon as there is room: the longest first, and those on a real clock spread among the others.
ALL_SUITES = python e2e-chaos unit-timeless race-sim unit-timed lint portable e2e-lab race-timeless race-timed
TIMES = out/suites.txt
# What they need is made first, or those that need little would take the free places.
SET_UP = build test-deps venv venv-oldest
SIDE_BY_SIDE = --no-print-directory --keep-going --jobs=$(SUITES) $(SET_UP:%=--old-file=%)
# These packages' tests run in virtual time, so they can give way to those that watch a real clock.
SIM = ./internal/lab/sim
MODELS = ./internal/host/.../model
TIMELESS = . ./internal/lab/stage $(SIM) $(MODELS) ./internal/host/commit ./internal/host/commit/fixed ./internal/host/commit/elastic ./internal/host/succession ./internal/host/endpoint ./internal/host/codec/...
TIMED = $(filter-out $(shell go list $(TIMELESS)),$(shell go list ./...))

.PHONY: help build dist image deploy-check demo example test unit unit-timeless unit-timed race race-timeless race-timed race-sim sim models corpus e2e e2e-chaos e2e-lab chaos audit soak racks python programs loops lint lint-go lint-python portable fuzz bench bench-torch bench-small bench-queued bench-zero bench-site bench-gpu loss-curves diloco-curves peers chart venv venv-oldest pins test-deps bench-deps

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z0-9-]+:.*## / { printf "  %-13s %s\n", $$1, $$2 }' Makefile

build: ## Write bin/braid
	CGO_ENABLED=0 go build -o bin/braid ./cmd/braid

dist: ## Write a release to dist/: wheels and archives for amd64 and arm64, and their checksums
	@scripts/install.sh python3 python3-venv util-linux
	@scripts/venv.sh -build
	scripts/dist.sh

image: build ## Build the image braid:VERSION from the static binary, with ENGINE
	$(ENGINE) build -f deploy/Dockerfile -t braid:$(VERSION) .

deploy-check: build venv ## Check the systemd units, the image and the Helm chart, as far as one machine can (as root)
	@scripts/install.sh buildah
	deploy/check.sh

demo: build ## Run the main job on direct paths and then on Braid's (about a minute)
	@scripts/demo.sh bin/braid

example: build test-deps ## Train a transformer with HSDP across the lab while relays are killed, and plot the time
	BRAID_BINARY=bin/braid PYTHONPATH=python $(PYTHON) python/examples/hsdp_in_lab.py

test: $(SET_UP) ## Run every test and linter, installing what they need; this is what CI runs
	@mkdir -p $(dir $(TIMES)) && rm -f $(TIMES)
	@scripts/timed.sh $(TIMES) all $(MAKE) $(SIDE_BY_SIDE) $(ALL_SUITES:%=suite-%); status=$$?; echo; cat $(TIMES); exit $$status

suite-%:
	@scripts/timed.sh $(TIMES) $* $(MAKE) --no-print-directory $(SET_UP:%=--old-file=%) $*

unit: unit-timeless unit-timed ## Run the Go tests, the simulator and the model check among them

unit-timeless: test-deps
	nice go test -timeout 40m $(TIMELESS)

unit-timed: test-deps
	@go test -timeout 20m $(TIMED)

race: race-timeless race-timed race-sim ## Run the short Go tests under the race detector

# The models are searched by spin, and each world of the sweep that is skipped is one goroutine.
race-timeless: test-deps
	nice go test -race -short -timeout 40m $(filter-out $(SIM) $(MODELS),$(TIMELESS)) -skip TestPartitionAtEveryMessage

race-timed: test-deps
	@go test -race -short -timeout 40m $(TIMED)

# A simulated world is one goroutine, so only worlds that run side by side can race, as the seeds' do.
race-sim: test-deps
	nice go test -race -short -timeout 40m $(SIM) -run Seed

sim: ## Run the simulator's long campaign: SEEDS seeds from FIRST (about two hours of CPU)
	go test -count=1 -v -timeout 0 ./internal/lab/sim -run 'Test(Elastic|Launch|Succession|Casualty|Circle|Lasting|Grace|Kind|Away|LateRoot|LateAmidRelayFault|Reserve|Revival|KeptPlace|Silence|Turn|Share|Stolen|Diversion|ElasticDiversion|Adder|ElasticAdder|OnlyRelay|OnlyRelayLaunch)?Seeds' -seeds $(SEEDS) -first $(FIRST)

models: test-deps ## Search the models of agreement to their largest sizes (minutes)
	go test -timeout 0 $(MODELS) -states 5000000

corpus: ## Measure the data path on CORPUS generated networks, in virtual time (a few minutes on 32 cores)
	go test -count=1 -timeout 0 -v ./internal/lab/sim -run TestCorpus -corpus $(CORPUS) -corpus-first $(CORPUS_FIRST) | grep -v '^ *\(===\|--- PASS\)'

e2e: e2e-chaos e2e-lab ## Run real processes on emulated links

e2e-chaos e2e-lab: e2e-%: test-deps
	go test -count=1 -tags e2e -timeout 15m ./e2e/$*

chaos: build ## Check every promise under hundreds of random faults (minutes)
	bin/braid lab chaos --runs 30 --parallel 4 --min-steps 2000 --min-faults 500
	bin/braid lab chaos --grace --seed 31 --runs 10 --parallel 4
	bin/braid lab chaos --dealt --seed 41 --runs 6 --parallel 4

audit: test-deps ## Check every promise from Go, PyTorch and forwarded TCP, on a new seed (seven minutes)
	$(PYTHON) e2e/audit/audit.py $(AUDIT)

soak: build test-deps ## Run 300 steps with relay faults, and look for leaks (twenty minutes)
	$(PYTHON) e2e/soak/soak.py

racks: build test-deps ## Train on six sites of 40 relays while a rack, relays and a host fail (three minutes on 16 cores)
	BRAID_BINARY=bin/braid PYTHONPATH=python $(PYTHON) e2e/racks/racks.py

python: build test-deps venv-oldest ## Test the Python package
	cd python && BRAID_BINARY="$(CURDIR)/bin/braid" $(PYTHON) -m pytest -q -n $(PYTEST_WORKERS) --dist loadfile --no-loadscope-reorder --durations 5

programs: build venv ## Compare PROGRAMS drawn programs of collectives with Gloo, under aborts and signals
	cd python && BRAID_BINARY="$(CURDIR)/bin/braid" $(PYTHON) -m pytest -q -s tests/test_programs.py \
		--programs $(PROGRAMS) --first $(FIRST) --at-once 3

loops: build venv ## Compare LOOPS drawn training loops, fixed and elastic, with one process
	cd python && BRAID_BINARY="$(CURDIR)/bin/braid" $(PYTHON) -m pytest -q -s tests/test_loops.py tests/test_failing_loops.py --loops $(LOOPS) --first $(FIRST)

lint: lint-go lint-python ## Run gofmt, vet, staticcheck, our own check for plain statements, ruff and mypy

lint-python: venv
	scripts/lint-python.sh $(PYTHON)

lint-go:
	@unformatted=$$(gofmt -l .) && test -z "$$unformatted" || { echo "run gofmt on: $$unformatted"; exit 1; }
	go vet -tags e2e ./...
	go tool -modfile=tools/go.mod staticcheck -tags e2e ./...
	go test tools/plain/*.go
	go run tools/plain/main.go

portable: ## Test the arithmetic and the codecs without assembly, and on arm64 under qemu
	@scripts/install.sh qemu-user
	go test -short -tags purego ./internal/host/codec/... ./internal/host/tensor
	GOARCH=arm64 go test -short -exec qemu-aarch64 ./internal/host/codec/... ./internal/host/tensor

fuzz: ## Run every fuzz target for FUZZTIME
	scripts/fuzz.sh $(FUZZTIME)

bench: build venv ## Measure against the targets, run the peers, and draw the chart (hours; see BENCH)
	$(PYTHON) bench/run.py $(BENCH)

bench-torch: build venv ## Time the main job under DDP and HSDP against Go and Gloo (a quarter of an hour)
	BRAID_BINARY=bin/braid PYTHONPATH=python $(PYTHON) python/benchmarks/versus_go.py

bench-small: build venv ## Time small calls on links of 100 ms, on Braid and on Gloo (two minutes)
	BRAID_BINARY=bin/braid PYTHONPATH=python $(PYTHON) python/benchmarks/small.py

bench-queued: build venv ## Time queued asynchronous calls against one step of the same bytes (two minutes)
	BRAID_BINARY=bin/braid PYTHONPATH=python $(PYTHON) python/benchmarks/queued.py

bench-zero: build venv ## Time FSDP2 sharded across sites against DDP (two minutes)
	BRAID_BINARY=bin/braid PYTHONPATH=python $(PYTHON) python/benchmarks/zero.py

bench-site: build venv ## Time the work inside a site, and a real model on six sites of eight ranks (ten minutes)
	for name in in_site fanout real_model; do BRAID_BINARY=bin/braid PYTHONPATH=python $(PYTHON) python/benchmarks/$$name.py || exit; done

bench-gpu: build venv ## Measure the memory and the time that a GPU's tensors take
	BRAID_BINARY=bin/braid PYTHONPATH=python $(PYTHON) python/benchmarks/memory.py
	BRAID_BINARY=bin/braid PYTHONPATH=python $(PYTHON) python/benchmarks/gpu.py

loss-curves: build venv ## Train a small language model with every codec, and draw its losses (ten minutes on six cores)
	OMP_NUM_THREADS=1 BRAID_BINARY=bin/braid PYTHONPATH=python $(PYTHON) python/benchmarks/loss_curves.py

diloco-curves: build venv ## Train it with DDP and DiLoCo, through a site's loss and return (half an hour)
	OMP_NUM_THREADS=1 BRAID_BINARY=bin/braid PYTHONPATH=python $(PYTHON) python/benchmarks/diloco_curves.py

peers: bench-deps ## Time Gloo and Open MPI on the same emulated links
	go run ./bench/peers -report bench/results/peers.json

chart: venv ## Redraw the README's chart from the saved results
	$(PYTHON) bench/chart.py

venv: ## Install the pinned Python packages, PyTorch among them, into .venv
	@scripts/install.sh python3 python3-venv util-linux
	@scripts/venv.sh

venv-oldest: venv ## Install the oldest PyTorch that the package declares into .venv-oldest
	@scripts/venv.sh -oldest

pins: venv ## Write python/requirements*.txt, after a change to a requirements*.in
	for pins in python/requirements python/requirements-oldest python/requirements-build; do \
		.venv/bin/uv pip compile --quiet --universal --python-version 3.11 --no-header --no-annotate \
			$$pins.in --output-file $$pins.txt || exit; done

test-deps: venv
	@scripts/install.sh gcc g++ libc6-dev python3-dev spin iperf3 iputils-ping iproute2 nftables util-linux prometheus chromium curl slurm-wlm munge

bench-deps: venv
	@scripts/install.sh gcc libc6-dev openmpi-bin libopenmpi-dev

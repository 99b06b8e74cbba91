# Each target first installs the Debian packages that it lacks.

BUILD_PACKAGES := build-essential libclang-dev zlib1g-dev
DEMO_PACKAGES := bcftools
# Other people's genomics tools check our answers. The rest makes up rig/.
TEST_PACKAGES := acl bcftools bwa delly dwgsim freebayes multiqc plink2 python3 samtools strace tabix time \
	bzip2 xz-utils zip zstd \
	fuse3 iproute2 nftables moosefs-chunkserver moosefs-client moosefs-master \
	python3-cloudpickle python3-h5py python3-joblib python3-numpy python3-pandas python3-scipy \
	python3-matplotlib python3-numba python3-pytest python3-venv sqlite3 \
	munge openmpi-bin slurm-wlm snakemake util-linux xfsprogs

FILE_SYSTEM_PACKAGES := busybox-static cpio e2fsprogs glusterfs-client glusterfs-server iproute2 kmod \
	nfs-kernel-server qemu-system-x86

IS_ROOT := $(filter 0,$(shell id -u))

NEXTEST := cargo nextest run --workspace --locked

# So that a commit passes or fails every time. A plain `cargo test` tries new cases in each run.
export PROPTEST_RNG_SEED ?= 1

.PHONY: build wheel demo test quick test-tools test-crowded test-quiet test-examples test-old-bugs simulate lint

build:
	@scripts/need-packages.sh $(BUILD_PACKAGES)
	cargo build --release --locked

wheel:
	@scripts/need-packages.sh $(BUILD_PACKAGES) $(DEMO_PACKAGES) python3-venv
	scripts/build-wheel.sh

demo:
	@scripts/need-packages.sh $(BUILD_PACKAGES) $(DEMO_PACKAGES)
	cargo run --release --locked --bin logstep -- demo --output scratch/demo

# Its parts run one after another, and all run even if one fails.
test: test-tools
	@$(MAKE) --no-print-directory lint
	@$(MAKE) --no-print-directory --jobs=1 --keep-going test-crowded test-quiet test-examples test-old-bugs

# What a change to one AREA can break: calls, outputs, engine, stream or python.
quick: test-tools
	$(NEXTEST) --profile $(or $(AREA),$(error give AREA=calls, outputs, engine, stream or python))

test-tools:
	@scripts/need-packages.sh $(BUILD_PACKAGES) $(TEST_PACKAGES) $(if $(IS_ROOT),$(FILE_SYSTEM_PACKAGES))
	@scripts/test-packages.sh
	@cargo nextest --version >/dev/null 2>&1 || cargo install --locked cargo-nextest

test-crowded test-quiet: test-%:
	$(NEXTEST) --profile $*

# Those in the crates' documentation.
test-examples:
	cargo test --workspace --locked --doc

test-old-bugs:
	scripts/old-bugs.py --together

# Far more seeds and fuzz cases than `make test` runs. It takes about an hour and a half of one core.
simulate:
	cargo run --locked -p logstep-sim -- seeds 100000
	cargo run --locked -p logstep-sim -- seeds 20000 --first 500000000000
	cargo run --locked -p logstep-sim -- seeds 20000 --first 200000000000
	cargo run --locked -p logstep-sim -- seeds 5000 --first 220000000000
	cargo run --locked -p logstep-sim -- seeds 5000 --first 240000000000
	cargo run --locked -p logstep-sim -- seeds 5000 --first 260000000000
	cargo run --locked -p logstep-sim -- seeds 1000 --first 400000000000
	cargo run --locked -p logstep-membership-sim -- seeds 10000
	LOGSTEP_FUZZ=50 cargo test --locked -p logstep-sim --test fuzz
	LOGSTEP_FUZZ=50 cargo test --locked -p logstep-cram --test reading
	cargo test --locked -p logstep-engine --test commit_protocol -- --include-ignored --nocapture

lint:
	@scripts/need-packages.sh python3-venv
	scripts/lint-python.sh
	scripts/old-bugs.py --dry-run
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	RUSTDOCFLAGS="-D warnings" cargo doc --workspace --no-deps --locked

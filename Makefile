# Each target first installs the Debian packages that it lacks.

BUILD_PACKAGES := build-essential libclang-dev zlib1g-dev
DEMO_PACKAGES := bcftools
# Other people's genomics tools check our answers. The rest makes up rig/.
TEST_PACKAGES := acl bcftools bwa dwgsim freebayes multiqc plink2 python3 samtools strace tabix time \
	bzip2 xz-utils zip zstd \
	fuse3 iproute2 nftables moosefs-chunkserver moosefs-client moosefs-master \
	python3-cloudpickle python3-h5py python3-joblib python3-numpy python3-pandas python3-scipy \
	python3-matplotlib python3-numba python3-pytest python3-pytest-xdist python3-venv sqlite3 \
	munge openmpi-bin slurm-wlm snakemake util-linux xfsprogs

FILE_SYSTEM_PACKAGES := busybox-static cpio e2fsprogs glusterfs-client glusterfs-server iproute2 kmod \
	nfs-kernel-server qemu-system-x86

IS_ROOT := $(filter 0,$(shell id -u))
CARGO_TEST := cargo test --workspace --locked --no-fail-fast
TEST_FOLDERS := $(wildcard crates/*/tests crates/jobs/*/tests)
TEST_ROOTS := $(wildcard $(TEST_FOLDERS:=/*.rs) $(TEST_FOLDERS:=/*/main.rs))
INTEGRATION_TESTS := $(sort $(basename $(notdir $(TEST_ROOTS:/main.rs=))))

# So that a commit passes or fails every time. A plain `cargo test` tries new cases in each run.
export PROPTEST_RNG_SEED ?= 1

.PHONY: build wheel demo test test-processes test-longest test-crates test-file-systems test-gluster test-nfs test-promises simulate lint

build:
	@scripts/need-packages.sh $(BUILD_PACKAGES)
	cargo build --release --locked

wheel:
	@scripts/need-packages.sh $(BUILD_PACKAGES) $(DEMO_PACKAGES) python3-venv
	scripts/build-wheel.sh

demo:
	@scripts/need-packages.sh $(BUILD_PACKAGES) $(DEMO_PACKAGES)
	cargo run --release --locked --bin logstep -- demo --output scratch/demo

# Most tests wait more than they compute, so the parts run side by side. The emulated NFS hosts need cores of their own.
test:
	@scripts/need-packages.sh $(BUILD_PACKAGES) $(TEST_PACKAGES) $(if $(IS_ROOT),$(FILE_SYSTEM_PACKAGES))
	$(CARGO_TEST) --no-run
	@$(MAKE) --no-print-directory --jobs --keep-going --output-sync \
		test-processes test-longest test-crates lint test-promises
	@$(MAKE) --no-print-directory --jobs --keep-going --output-sync test-file-systems
	scripts/old-bugs.py --together

# Tests start in the order of their names. These wait for minutes, and would end long after the rest.
LONGEST_TESTS := overwrite::a_run_that_is_paused_at_any_step sick_hosts::leaders_whose_commits_hang \
	sick_hosts::an_error_that_every_leader_meets unreadable::a_part_whose_read_hangs

test-processes:
	$(CARGO_TEST) --test processes -- $(addprefix --skip ,$(LONGEST_TESTS))

test-longest:
	$(CARGO_TEST) --test processes -- $(LONGEST_TESTS)

test-crates:
	$(CARGO_TEST) --lib --bins $(addprefix --test ,$(filter-out processes,$(INTEGRATION_TESTS)))
	$(CARGO_TEST) --doc
	scripts/old-bugs.py --dry-run

# A job whose leader is killed, on other people's file systems. It runs the program that `test` has built.
test-file-systems: test-gluster test-nfs

test-gluster test-nfs: test-%:
ifdef IS_ROOT
	rig/file-systems/$*.sh target/tmp/$* target/debug/logstep
else
	@echo "*** SKIPPED $*: it needs root ***"
endif

# A few seeds of check/, held to the promises that no timing can excuse. It runs the program that `test` has built.
test-promises:
	rm -rf target/tmp/promises
	check/odd_reads.py target/tmp/promises/reads --binary target/debug/logstep --count 3
	check/chores.py target/tmp/promises/chores --binary target/debug/logstep --count 64
ifdef IS_ROOT
	check/campaigns.py target/tmp/promises/histories --binary target/debug/logstep --count 3 \
		--promises right_answer outputs_stay_whole saved_stays_saved finishes \
		deliveries_are_right deliveries_are_final
else
	@echo "*** SKIPPED the campaigns' histories: they need root ***"
endif

# Far more seeds and fuzz cases than `make test` runs. It takes about an hour and a half of one core.
simulate:
	cargo run --locked -p logstep-sim -- seeds 100000
	cargo run --locked -p logstep-sim -- seeds 20000 --first 500000000000
	cargo run --locked -p logstep-sim -- seeds 1000 --first 400000000000
	cargo run --locked -p logstep-membership-sim -- seeds 10000
	LOGSTEP_FUZZ=50 cargo test --locked -p logstep-sim --test fuzz
	LOGSTEP_FUZZ=50 cargo test --locked -p logstep-cram --test reading
	cargo test --locked -p logstep-engine --test commit_protocol -- --include-ignored --nocapture

lint:
	@scripts/need-packages.sh python3-venv
	scripts/lint-python.sh
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	RUSTDOCFLAGS="-D warnings" cargo doc --workspace --no-deps --locked

# Each target first installs the Debian packages that it lacks.

BUILD_PACKAGES := build-essential libclang-dev zlib1g-dev
DEMO_PACKAGES := bcftools
# Other people's genomics tools check our answers. The rest makes up rig/.
TEST_PACKAGES := acl bcftools bwa dwgsim freebayes python3 samtools tabix time \
	bzip2 xz-utils zip zstd \
	fuse3 iproute2 nftables moosefs-chunkserver moosefs-client moosefs-master \
	python3-cloudpickle python3-h5py python3-joblib python3-numpy python3-pandas python3-scipy \
	python3-pytest python3-pytest-xdist \
	munge openmpi-bin slurm-wlm snakemake util-linux

FILE_SYSTEM_PACKAGES := busybox-static cpio e2fsprogs glusterfs-client glusterfs-server iproute2 kmod \
	nfs-kernel-server qemu-system-x86

.PHONY: build wheel demo test test-file-systems simulate lint

build:
	@scripts/need-packages.sh $(BUILD_PACKAGES)
	cargo build --release --locked

wheel:
	@scripts/need-packages.sh $(BUILD_PACKAGES) $(DEMO_PACKAGES) python3-venv
	scripts/build-wheel.sh

demo:
	@scripts/need-packages.sh $(BUILD_PACKAGES) $(DEMO_PACKAGES)
	cargo run --release --locked --bin logstep -- demo --output scratch/demo

test:
	@scripts/need-packages.sh $(BUILD_PACKAGES) $(TEST_PACKAGES)
	$(MAKE) --no-print-directory lint
	scripts/old-bugs.py --dry-run
	cargo test --workspace --locked --no-fail-fast
	@if [ "$$(id -u)" = 0 ]; then $(MAKE) --no-print-directory test-file-systems; \
	else echo "*** SKIPPED NFS and GlusterFS: they need root ***"; fi

# A job whose leader is killed, on other people's file systems.
test-file-systems:
	@scripts/need-packages.sh $(BUILD_PACKAGES) $(FILE_SYSTEM_PACKAGES)
	cargo build --locked --bin logstep
	rig/file-systems/gluster.sh target/tmp/gluster target/debug/logstep
	rig/file-systems/nfs.sh target/tmp/nfs target/debug/logstep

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

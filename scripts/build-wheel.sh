#!/bin/bash
# Builds one wheel with the program and the Python module, for glibc 2.17 or newer, and tries it in
# a fresh environment. The tools come from PyPI, into target/wheel. Run it from the project's root.
set -euo pipefail

work=$PWD/target/wheel
machine=$(uname -m)
target=$machine-unknown-linux-gnu
/usr/bin/python3 -m venv "$work/tools"
"$work/tools/bin/pip" install --quiet 'ziglang==0.17.*' 'maturin==1.17.*'

# zig links against an old glibc, but sees none of the system's libraries. minibwa needs zlib.
zlib=$work/zlib
mkdir -p "$zlib"
cp /usr/include/{zlib,zconf}.h "$(cc -print-file-name=libz.a)" "$zlib"
echo "INPUT($zlib/libz.a)" >"$zlib/libz.so"
# The system's libclang, which bindgen uses, may not find zig's C headers. The system's will do for it.
export BINDGEN_EXTRA_CLANG_ARGS="-idirafter $(cc -print-file-name=include) \
  -idirafter /usr/include/$machine-linux-gnu -idirafter /usr/include"
# These save a campaign up to 6% of its CPU time, and make the build three times as long. So only the wheel has them.
# See journal/why-real-reads-got-slower.md.
export CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1
rm -rf target/wheels
PATH=$work/tools/bin:$PATH CFLAGS=-I$zlib RUSTFLAGS="-L native=$zlib" \
  maturin build --release --zig --compatibility manylinux2014 --target "$target" \
  --target-dir "$work/build" --out target/wheels

trial=$(mktemp -d)
trap 'rm -rf "$trial"' EXIT
/usr/bin/python3 -m venv "$trial/env"
"$trial/env/bin/pip" install --quiet target/wheels/*.whl
cp "$trial/env/bin/logstep" "$work"
cd "$trial"
env -i env/bin/python -c 'import logstep
with logstep.Job("out", nodes=2) as job:
    assert list(job.run("abca", map=lambda it: [(it, 1)], reduce=lambda _, v: sum(v)))[0] == ("a", 2)'
env -i env/bin/logstep demo --output demo >/dev/null
ls "$OLDPWD"/target/wheels/*.whl

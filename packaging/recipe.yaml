# A conda package with the program and the Python module. From the project's root:
#
#   rattler-build build --recipe packaging/recipe.yaml --output-dir target/conda
package:
  name: logstep
  version: 0.3.0

source:
  path: ..

build:
  script:
    # For bindgen.
    - export LIBCLANG_PATH=$BUILD_PREFIX/lib
    - export BINDGEN_EXTRA_CLANG_ARGS="--sysroot=$CONDA_BUILD_SYSROOT -idirafter $($CC -print-file-name=include)"
    - $PYTHON -m pip install . --no-deps --no-build-isolation

requirements:
  build:
    - ${{ compiler('c') }}
    - ${{ compiler('rust') }}
    - rust >=1.95
    # So that it runs on RHEL 7.
    - sysroot_${{ target_platform }} 2.17.*
    - libclang
    - make
  host:
    - python
    - pip
    - maturin >=1.8,<2
    - zlib
  run:
    - python
    - cloudpickle >=2

tests:
  - script:
      - logstep demo --output demo
      - python -c 'import logstep'

about:
  summary: MapReduce for clusters without local disks
  license: MIT
  license_file: LICENSE

"""What a fork of the script cannot use as it finds it: descriptors, locks, and pools of threads."""

from __future__ import annotations

import ctypes
import errno
import fcntl
import os
import re
import stat
import sys
import time
from contextlib import ExitStack, suppress
from functools import lru_cache
from pathlib import Path
from typing import Any

from ._errors import JobAborted

# Each library's variable, a part of its file's name, and the functions that it may have for this.
_THREAD_LIMITS = [
    ("OMP_NUM_THREADS", "lib[gi]?omp", ["omp_set_num_threads"]),
    ("MKL_NUM_THREADS", "libmkl_rt", ["MKL_Set_Num_Threads"]),
    (
        "OPENBLAS_NUM_THREADS",
        "openblas",
        [f"{a}openblas_set_num_threads{b}" for a in ("", "scipy_") for b in ("", "64_")],
    ),
]
# Other libraries size their pools by these. A worker cannot use one that the script has started.
_READ_ON_FIRST_USE = "POLARS_MAX_THREADS", "RAYON_NUM_THREADS"
# Packages that would wait for ever in a fork, once they have started threads of these names.
_POOLS = {"polars": r"polars-\d|rayon|async-executor", "tensorflow": "tf_", "jax": "tf_"}
_LOST_POOL = (
    "the script has computed with `{}`, whose threads a worker would lack and wait for: move that "
    "work into a step, or after the last one"
)
_LOCK_SECONDS = 10
_OMP_PAUSE_SOFT = 1
_PF_FORKNOEXEC = 0x40


def refuse_lost_pools(packages: set[str]) -> None:
    """In the script, before it forks workers whose functions use these packages."""
    if "duckdb" in packages and _has_opened_duckdb():
        raise JobAborted(
            "the script has opened the default connection of `duckdb`, whose threads a worker would "
            "lack and wait for: call `duckdb.default_connection().close()` before the step"
        )
    for package in filter(has_started_pool, packages & _POOLS.keys()):
        raise JobAborted(_LOST_POOL.format(package))


def has_started_pool(package: str) -> bool:
    """In the script."""
    for thread in Path("/proc/self/task").iterdir() if package in sys.modules else ():
        with suppress(OSError):
            if re.match(_POOLS[package], (thread / "comm").read_text()):
                return True
    return False


def refuse_polars_tables() -> None:
    """In a fork without the pool. Code need not name Polars to get its tables, and to wait in them."""

    def refuse(*_: object, **__: object) -> None:
        raise JobAborted(_LOST_POOL.format("polars"))

    for name in "DataFrame", "LazyFrame", "Series":
        getattr(sys.modules["polars"], name).__new__ = refuse


def _has_opened_duckdb() -> bool:
    """Its threads have no names. But if asking for the connection starts some, it was not open."""
    duckdb = sys.modules.get("duckdb")
    # Earlier versions open it on import, and go on in a fork without their threads.
    if not duckdb or getattr(duckdb, "__version__", "0.").startswith(("0.", "1.")):
        return False
    threads = set(os.listdir("/proc/self/task"))
    connection = duckdb.default_connection()
    if set(os.listdir("/proc/self/task")) <= threads:
        return True
    connection.close()
    return False


@lru_cache(maxsize=1)
def _libraries(module_count: int) -> set[str]:
    """Only an import loads one."""
    return set(re.findall(r"/.*\.so\S*", Path("/proc/self/maps").read_text(errors="replace")))


def _functions(pattern: str, names: list[str]) -> list[Any]:
    """Of the loaded libraries whose files' names have that pattern."""
    found = []
    for path in _libraries(len(sys.modules)):
        if re.search(pattern, os.path.basename(path)):
            with suppress(OSError):
                library = ctypes.CDLL(path, os.RTLD_NOLOAD)
                found += [library[it] for it in names if hasattr(library, it)]
    return found


def thread_limiters() -> list[Any]:
    """The functions that size the loaded libraries' pools."""
    return [(variable, it) for variable, *where in _THREAD_LIMITS for it in _functions(*where)]


def end_idle_threads() -> None:
    """In the script. A fork would wait for GNU OpenMP's, if a library asks for threads by number."""
    # A script that is itself a fork would wait for them here.
    flags = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[6])
    if not flags & _PF_FORKNOEXEC:
        for pause in _functions("libgomp", ["omp_pause_resource_all"]):
            pause(_OMP_PAUSE_SOFT)


def limit_threads(limiters: list[Any]) -> None:
    """There is a worker for each core already. And GNU OpenMP hangs in a fork unless it has one."""
    for variable, limit in limiters:
        if variable not in os.environ or variable == "OMP_NUM_THREADS":
            limit(1)
    for variable, _, _ in _THREAD_LIMITS:
        os.environ.setdefault(variable, "1")
    for variable in _READ_ON_FIRST_USE:
        os.environ.setdefault(variable, "1")
    # Polars 2 has read its variable on import.
    if reload := getattr(getattr(sys.modules.get("polars"), "Config", None), "reload_env_vars", None):
        reload()
    if arrow := sys.modules.get("pyarrow"):
        arrow.set_cpu_count(1)
    # joblib would hand its work to the script's pool, whose threads are not here.
    if pool := sys.modules.get("joblib.externals.loky.reusable_executor"):
        pool._executor = None
    # So would dask.
    if pool := sys.modules.get("dask.threaded"):
        pool.default_pool = None
        getattr(pool, "pools", {}).clear()
    getattr(sys.modules.get("dask.config"), "config", {}).pop("pool", None)


def holding(locks: list[tuple[str, Any]]) -> ExitStack:
    """Takes the locks in these variables, for a fork. One that another thread held would stay held."""
    deadline = time.monotonic() + _LOCK_SECONDS
    while True:
        with ExitStack() as held:
            for variable, lock in {id(pair[1]): pair for pair in locks}.values():
                # If it is busy we let go of all, since its holder may be waiting for one of them.
                if not lock.acquire(timeout=0.1):
                    break
                held.callback(lock.release)
            else:
                return held.pop_all()
        if time.monotonic() > deadline:
            raise JobAborted(
                f"the script holds the lock in `{variable}`, so workers would wait for it for ever: "
                "release it before the step"
            )


def descriptors() -> set[int]:
    """Those that the script can read from, apart from the standard three, and any that it prints to."""
    readable = set()
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            if descriptor > 2 and _flags(descriptor) & os.O_ACCMODE != os.O_WRONLY:
                readable.add(descriptor)
    for stream in sys.stdout, sys.stderr:
        with suppress(OSError, ValueError, AttributeError):
            readable.discard(stream.fileno())
    return readable


def separate(descriptors: set[int]) -> None:
    """In a worker. Forks share a file's offset, and would take each other's bytes from a socket.

    So each file is opened again, and a socket or a pipe gives way to a descriptor that only fails.
    """
    for descriptor in descriptors:
        path, mode = f"/proc/self/fd/{descriptor}", os.fstat(descriptor).st_mode
        if stat.S_ISREG(mode):
            try:
                private = os.open(path, _flags(descriptor) & (os.O_ACCMODE | os.O_APPEND))
            except OSError as error:
                # The fence lets it only read a shared file.
                if error.errno != errno.EROFS:
                    raise
                private = os.open(path, os.O_RDONLY)
            os.lseek(private, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
        elif stat.S_ISSOCK(mode) or stat.S_ISFIFO(mode):
            private = os.open("/", os.O_PATH)
        else:
            continue
        os.dup2(private, descriptor, os.get_inheritable(descriptor))
        os.close(private)


def _flags(descriptor: int) -> int:
    return fcntl.fcntl(descriptor, fcntl.F_GETFL)

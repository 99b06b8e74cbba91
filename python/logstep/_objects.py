"""What identifies an object that is not the user's own code, for a fingerprint.

Pickle's protocol says so for most. The exceptions are listed here, and anything else is refused.
"""

from __future__ import annotations

import copyreg
import ctypes
import gc
import io
import mmap
import os
import struct
import sys
import threading
import weakref
from functools import cached_property
from types import GetSetDescriptorType, MappingProxyType, MemberDescriptorType
from typing import Any, Iterator

from ._storage import stamp

LOCKS = type(threading.Lock()), type(threading.RLock())
# These hold nothing that an answer could depend on.
_BY_TYPE_ALONE = (
    *LOCKS,
    weakref.WeakKeyDictionary,
    weakref.WeakSet,
    GetSetDescriptorType,
    MemberDescriptorType,
)
_VIEWS = MappingProxyType, type({}.keys()), type({}.values()), type({}.items())
_BETWEEN_THREADS = "threading.Thread", "queue.Queue", "concurrent.futures.Executor"
_FILES = "h5py.HLObject", "pysam.HTSFile", "pysam.FastaFile", "zipfile.ZipFile", "tarfile.TarFile"


class NotUnderstood(Exception):
    """Says what is wrong with an object, in words that follow "which"."""


def is_a(thing: Any, *classes: str) -> bool:
    """`isinstance`, for classes of packages that the script may not have imported."""
    for name in classes:
        module, _, name = name.rpartition(".")
        if module in sys.modules and isinstance(thing, getattr(sys.modules[module], name, ())):
            return True
    return False


def essence(thing: Any) -> Any:
    """Other objects, which change whenever `thing` does. Raises NotUnderstood."""
    try:
        return _essence(thing)
    except NotUnderstood:
        raise
    except Exception as error:
        raise NotUnderstood(f"cannot be compared between hosts or launches ({error})") from None


def _essence(thing: Any) -> Any:
    if isinstance(thing, _BY_TYPE_ALONE) or is_a(thing, "random.SystemRandom", "logstep.Job"):
        return None
    if is_a(thing, "xarray.backends.locks.SerializableLock", "dask.utils.SerializableLock"):
        return None
    if thing is os.environ or any(thing is it for it in (sys.stdout, sys.stderr)):
        return None
    if isinstance(thing, _VIEWS):
        return dict(thing) if isinstance(thing, MappingProxyType) else list(thing)
    if isinstance(thing, (staticmethod, classmethod)):
        return thing.__func__
    if isinstance(thing, property):
        return thing.fget, thing.fset
    if isinstance(thing, cached_property):
        return thing.func
    if is_a(thing, "functools._lru_cache_wrapper"):
        return thing.__wrapped__
    if isinstance(thing, weakref.ref):
        return thing()
    if isinstance(thing, threading.local):
        return vars(thing)
    if isinstance(thing, struct.Struct):
        return thing.format
    if isinstance(thing, mmap.mmap):
        return memoryview(thing)
    if isinstance(thing, io.IOBase) or is_a(thing, *_FILES):
        return _open_file(thing)
    if is_a(thing, "sqlite3.Cursor") and thing.description is None:
        return thing.connection
    if isinstance(thing, Iterator):
        raise NotUnderstood("each worker would go through from the same place")
    if is_a(thing, *_BETWEEN_THREADS):
        raise NotUnderstood("works only within the script's own process")
    return _of_a_package(thing) or _pickled(thing)


def _open_file(file: Any) -> Any:
    if isinstance(file, (io.BytesIO, io.StringIO)):
        return file.getvalue()
    inner = None
    if is_a(file, "h5py.HLObject"):
        file, inner = file.file, file.name
    if getattr(file, "closed", False):
        return None
    mode = getattr(file, "mode", "r")
    if file.writable() if isinstance(file, io.IOBase) else set("wax+") & set(os.fsdecode(mode)):
        raise NotUnderstood("is open for writing")
    if is_a(file, "pysam.HTSFile") and file.threads > 1:
        raise NotUnderstood("reads with threads that no worker would have")
    path = getattr(file, "filename", None) or getattr(file, "name", None)
    if isinstance(file, io.IOBase) and not isinstance(path, str):
        path = f"/proc/self/fd/{file.fileno()}"
    if not path or not os.path.isfile(path):
        raise NotUnderstood("does not read an ordinary file")
    return stamp(os.fsdecode(path)), inner


def _of_a_package(thing: Any) -> Any:
    """For objects that do not pickle, or whose pickles hold addresses or random ids."""
    if is_a(thing, "numpy.memmap") and thing.mode == "r" and isinstance(thing.base, mmap.mmap):
        return stamp(os.fspath(thing.filename)), thing.offset, thing.dtype, thing.shape
    if is_a(thing, "numpy.ndarray") and type(thing).__name__ in ("ndarray", "memmap", "recarray"):
        if thing.dtype.names:
            return [(name, thing[name]) for name in thing.dtype.names]
        if thing.dtype.hasobject or thing.dtype.kind == "T":
            return thing.shape, thing.tolist()
        return thing.dtype.str, thing.shape, memoryview(_bytes_of(thing))
    if is_a(thing, "numpy.longdouble", "numpy.clongdouble"):
        return thing.dtype.str, memoryview(_bytes_of(thing))
    if is_a(thing, "xarray.backends.CachingFileManager"):
        files = [stamp(os.fspath(it)) for it in thing._args if isinstance(it, (str, os.PathLike))]
        return thing._args, thing._kwargs, files
    if is_a(thing, "numpy.lib.npyio.NpzFile"):
        return [thing.zip]
    if is_a(thing, "scipy.spatial.cKDTree"):
        return thing.data, thing.indices, thing.leafsize, thing.boxsize
    if is_a(thing, "scipy.interpolate.UnivariateSpline"):
        return thing.get_knots(), thing.get_coeffs(), thing.ext
    if is_a(thing, "scipy.sparse.linalg.SuperLU"):
        return thing.L, thing.U, thing.perm_r, thing.perm_c
    if is_a(thing, "numpy.ufunc") and thing.__name__.endswith("(vectorized)"):
        # It pickles by a name, which does not lead to the function that it calls.
        return [it for it in gc.get_referents(thing) if callable(it)], thing.nin, thing.nout
    if is_a(thing, "joblib.Parallel") and not getattr(thing, "_managed_backend", False):
        return thing.n_jobs, type(thing._backend), getattr(thing, "return_as", None)
    if is_a(thing, "numba.core.dispatcher.Dispatcher"):
        return thing.py_func, thing.targetoptions
    if is_a(thing, "ctypes.CDLL"):
        return thing._name, stamp(thing._name or "")
    if is_a(thing, "ctypes._CFuncPtr") and hasattr(thing, "__name__"):
        return thing.__name__, repr((thing.restype, thing.argtypes)), stamp(_library_of(thing))
    if is_a(thing, "sqlite3.Connection"):
        paths = [row[2] for row in thing.execute("pragma database_list")]
        in_files = all(paths) and not thing.in_transaction
        return [stamp(path) for path in paths] if in_files else [list(thing.iterdump())]
    return None


def _bytes_of(numbers: Any) -> Any:
    """A flat array. Only ten bytes of an x86's long double count, and the rest are never set."""
    numpy = sys.modules["numpy"]
    flat = numpy.ascontiguousarray(numbers).reshape(-1)
    if flat.dtype.char in "gG" and flat.dtype.isnative and numpy.finfo("g").nmant == 63:
        return flat.view("u1").reshape(-1, numpy.dtype("g").itemsize)[:, :10].flatten()
    return flat.view("u1")


def _library_of(function: Any) -> str:
    # A `Dl_info` is four pointers, of which the first is to the library's path.
    info = (ctypes.c_char_p * 4)()
    ctypes.CDLL(None).dladdr(function, info)
    return os.fsdecode(info[0] or b"")


def _pickled(thing: Any) -> Any:
    reducer = copyreg.dispatch_table.get(type(thing))
    parts = reducer(thing) if reducer else thing.__reduce_ex__(4)
    if isinstance(parts, str):
        # It pickles by name, but may be a wrapper around the user's code.
        return getattr(thing, "__module__", None), parts, getattr(thing, "__wrapped__", None)
    return [list(part) if isinstance(part, Iterator) else part for part in parts]

"""Running the script's functions: pairs from a task, and a record from a key's values."""

from __future__ import annotations

import io
import math
import os
import pickle
import sys
import traceback
from itertools import islice
from typing import Any, Callable, Iterable, Iterator

from . import _classes, _keys, _task_files
from ._draining import drained
from ._objects import is_a
from ._result import Result
from ._trail import Trail

# A longer sequence has several of its items in each of the engine's tasks, since a task costs far more
# than a small item. That cannot depend on the cluster, or what a combiner rounds would too.
_SINGLE_ITEMS = 1 << 14
# A task's pairs are grouped by key, and combined, in batches of about this size.
_BATCH_BYTES = 32 << 20
_PAIR_BYTES = 100
# Without a combiner, a value of this size leaves at once, which spares it a copy.
_ALONE_BYTES = 16 << 10
# Many small values, or rows, are cut into frames of about this size. The engine limits a frame.
LARGEST_FRAME = 1 << 20
_TABLES = "pandas.DataFrame", "polars.DataFrame", "dask.dataframe.DataFrame"
_SCALARS = frozenset({int, float, bool, type(None)})
_PLAIN_KEYS = frozenset({int, str, bytes})
_IMMUTABLE = _SCALARS | {str, bytes, complex}
# How a pickle spells the order of bytes that is not this machine's.
_FOREIGN_ORDER = b"\x8c\x01>" if sys.byteorder == "little" else b"\x8c\x01<"

Frames = Iterator["tuple[bytes, bytes]"]
Function = Callable[..., Any]


class Failure(Exception):
    """A function has raised an exception. The message is for the user."""

    def __init__(self, call: str, argument: Any, error: BaseException) -> None:
        self.error = error
        frames = traceback.extract_tb(error.__traceback__)
        own = [it for it in frames if os.path.dirname(it.filename) != os.path.dirname(__file__)]
        lines = traceback.format_list(own) + traceback.format_exception_only(type(error), error)
        heading = "Traceback (most recent call last):\n"
        super().__init__(f"{call} {argument!r:.200} raised\n{heading}{''.join(lines).rstrip()}")


class Tasks:
    """A sequence or an earlier result, cut into the engine's tasks."""

    def __init__(self, source: Iterable[Any], chunksize: int | None) -> None:
        if is_a(source, *_TABLES):
            raise TypeError(
                "`tasks` is a DataFrame, which would be taken column by column: pass a list of its "
                'rows or slices, such as `table.to_dict("records")`'
            )
        if chunksize is not None and (isinstance(source, Result) or chunksize < 1):
            raise ValueError("`chunksize` must be positive, and `tasks` a sequence and no Result")
        self.source = source if isinstance(source, Result) else drained(source)
        self._chunksize = chunksize

    def count(self) -> int:
        if isinstance(self.source, Result):
            return self.source._task_count()
        return -(-len(self.source) // self._items_per_task())

    def items(self, number: int) -> Iterable[Any]:
        if isinstance(self.source, Result):
            return self.source._task(number)
        size = self._items_per_task()
        return self.source[number * size : (number + 1) * size]

    def _items_per_task(self) -> int:
        return self._chunksize or max(1, math.ceil(math.sqrt(len(self.source) / _SINGLE_ITEMS)))


class Step:
    """What a worker does for the engine.

    Attributes:
        settings: What its results depend on besides its tasks and functions, as in `Identity`.
        pairs_made: How many the records of `reduce` have held. The worker sets it back.
        key_goes_on: Whether the next record is of the same key as the latest.
    """

    settings: dict[str, str] = {}
    pairs_made = 0
    key_goes_on = False

    def task_count(self) -> int:
        raise NotImplementedError

    def map(self, number: int, trail: Trail) -> Frames:
        """Yields a task's keys and values."""
        raise NotImplementedError

    def reduce(self, frames: Frames, trail: Trail) -> Frames:
        """Yields each key's record. A frame without a key continues the one before."""
        raise NotImplementedError

    def describe(self, trail: Trail) -> str:
        """What the worker that left this trail was at."""
        place = trail.read()
        if isinstance(place, str):
            return place
        return f"map of {next(islice(self._items(place[0]), place[1], None))!r:.200}"

    def _items(self, number: int) -> Iterable[Any]:
        raise NotImplementedError


class _Pickled:
    """A value that waits in a batch. Its reducer gets the value itself."""

    def __init__(self, value: Any) -> None:
        self.pickle = dumps(value)

    def __reduce__(self) -> tuple[Any, ...]:
        return pickle.loads, (self.pickle,)


class PairStep(Step):
    """One step's tasks and functions. `shared` holds their last argument, if they have one."""

    def __init__(
        self,
        tasks: Tasks,
        map: Function | None,
        combine: Function | None,
        reduce: Function | None,
        shared: tuple[Any, ...],
    ) -> None:
        self._tasks, self._shared = tasks, shared
        self._map, self._combine, self._reduce = map, combine, reduce

    def task_count(self) -> int:
        return self._tasks.count()

    def map(self, number: int, trail: Trail) -> Frames:
        """Yields each key of a task with some of its values, in the order that they were made."""
        batch: dict[Any, list[Any]] = {}
        # By their encodings. Some keys are one, though Python finds them unequal, as two NaNs.
        first_keys: dict[bytes, Any] = {}
        room = _BATCH_BYTES
        for index, task in enumerate(self._items(number)):
            trail.at_item(number, index)
            _task_files.begin_item()
            try:
                pairs = (task,) if self._map is None else self._map(task, *self._shared)
                if isinstance(pairs, dict) and pairs:
                    raise TypeError("`map` must give pairs, and gave a dict: return its `.items()`")
                for pair in pairs:
                    if type(pair) is str or isinstance(pair, dict):
                        raise TypeError(
                            f"`map` must give (key, value) pairs, and gave {pair!r:.50}"
                        )
                    key, value = pair
                    if type(key) not in _PLAIN_KEYS and key not in batch:
                        key = first_keys.setdefault(_keys.encode_any(key), key)
                    if type(value) in _SCALARS:
                        room -= _PAIR_BYTES
                    elif self._combine is not None:
                        room -= _size(value)
                        value = _snapshot(value, _copied)
                    elif (size := _size(value)) < _ALONE_BYTES:
                        value = _snapshot(value, _Pickled)
                        room -= size + len(value.pickle) if type(value) is _Pickled else size
                    else:
                        yield from _frames_of(key, batch.pop(key, []))
                        yield _keys.encode_any(key), dumps_large((key, [value]))
                        continue
                    if key in batch:
                        batch[key].append(value)
                    else:
                        batch[key] = [value]
                    if room < 0:
                        yield from self._flush(batch)
                        first_keys.clear()
                        room = _BATCH_BYTES
            except (Failure, GeneratorExit):
                raise
            except BaseException as error:
                raise Failure("map of", task, error) from None
        trail.at(f"the combining or pickling of task {number}'s pairs")
        yield from self._flush(batch)

    def reduce(self, frames: Frames, trail: Trail) -> Frames:
        """Without a function, a key with many values has several records."""
        encoded, key, values, held = b"", None, [], 0
        for next_encoded, pickled in frames:
            is_full = self._reduce is None and held + len(pickled) > LARGEST_FRAME
            if encoded and (next_encoded or is_full):
                self.key_goes_on = not next_encoded
                yield encoded, self._record(key, values, trail)
                values, held = [], 0
            if next_encoded:
                encoded, (key, values) = next_encoded, pickle.loads(pickled)
            else:
                values += pickle.loads(pickled)[1]
            held += len(pickled)
        if encoded:
            self.key_goes_on = False
            yield encoded, self._record(key, values, trail)

    def _items(self, number: int) -> Iterable[Any]:
        return self._tasks.items(number)

    def _flush(self, batch: dict[Any, list[Any]]) -> Frames:
        for key, values in batch.items():
            if self._combine is not None:
                values = [self._call("combine", self._combine, key, values)]
            yield from _frames_of(key, values)
        batch.clear()

    def _record(self, key: Any, values: list[Any], trail: Trail) -> bytes:
        if self._reduce is None:
            self.pairs_made += len(values)
            return dumps([(key, value) for value in values])
        self.pairs_made += 1
        trail.at_key(key)
        _task_files.begin_item()
        return dumps([(key, self._call("reduce", self._reduce, key, values))])

    def _call(self, name: str, function: Function, key: Any, values: list[Any]) -> Any:
        try:
            return function(key, values, *self._shared)
        except BaseException as error:
            raise Failure(f"{name} of the key", key, error) from None


def _frames_of(key: Any, values: list[Any]) -> Frames:
    if not values:
        return
    pickled = dumps((key, values))
    if len(pickled) <= 2 * LARGEST_FRAME or len(values) == 1:
        yield _keys.encode_any(key), pickled
        return
    count = max(1, len(values) * LARGEST_FRAME // len(pickled))
    del pickled
    for start in range(0, len(values), count):
        yield from _frames_of(key, values[start : start + count])


def _size(value: Any) -> int:
    """Roughly. It decides where batches end, so it must not depend on how the value was built."""
    if type(value) is tuple:
        return sum(map(_size, value))
    if type(value) in (str, bytes):
        return _PAIR_BYTES + len(value)
    if type(value) in (list, dict, set):
        return _PAIR_BYTES * (1 + len(value))
    size = getattr(value, "nbytes", 0) if hasattr(type(value), "nbytes") else 0
    return _PAIR_BYTES + (size if isinstance(size, int) else 0)


def _snapshot(value: Any, preserve: Function) -> Any:
    """The value as it is now. It waits in a batch, and the function may fill the same buffer again."""
    kind, numpy = type(value), sys.modules.get("numpy")
    if kind in _IMMUTABLE:
        return value
    if kind in (tuple, list) and _IMMUTABLE.issuperset(map(type, value)):
        return value[:]
    if kind is tuple:
        return tuple(_snapshot(it, preserve) for it in value)
    if numpy and (kind is numpy.ndarray or isinstance(value, numpy.number)):
        if not value.dtype.hasobject:
            return value.copy("A") if kind is numpy.ndarray else value
    return preserve(value)


def _copied(value: Any) -> Any:
    try:
        return pickle.loads(dumps(value))
    except (pickle.PicklingError, TypeError):
        # A combiner may yet make something of it that pickles.
        return value


def dumps(value: Any) -> bytes:
    try:
        pickled = pickle.dumps(value, 4)
        names_own_class = _classes.NAMES and pickled.find(b"__main__") >= 0
        if not names_own_class and pickled.find(_FOREIGN_ORDER) < 0:
            return pickled
    except (pickle.PicklingError, AttributeError):
        pass
    # Another script could not import its class, or NumPy would turn its bytes round.
    return _classes.dumps(value)


def dumps_large(value: Any) -> bytes:
    """The same, without a search of the pickle. That is slow, and many bytes fit it by chance."""
    file = io.BytesIO()
    try:
        _PlainPickler(file, 4).dump(value)
    except (pickle.PicklingError, AttributeError):
        return _classes.dumps(value)
    return file.getvalue()


class _PlainPickler(pickle.Pickler):
    """It fails at what `_classes.dumps` is for."""

    def reducer_override(self, thing: Any) -> Any:
        is_own = _classes.NAMES and getattr(thing, "__module__", None) == "__main__"
        if is_own or is_a(thing, "numpy.dtype") and not thing.isnative:
            raise pickle.PicklingError
        return NotImplemented

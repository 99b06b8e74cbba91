"""A step whose unit is a table: `Job.run` with `by=`.

A task cuts each of its tables into buckets, and sends a piece to each that gets any rows. A table
with a new sort of column is news to all buckets, so that all settle the same schema for its input.
The engine's key is the number of the bucket's part.
"""

from __future__ import annotations

import inspect
import pickle
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate, groupby, islice
from typing import Any, Iterable, Iterator, NamedTuple

from . import _keys, _table_files, _table_pandas, _table_pieces, _tables, _task_files
from ._buckets import Buckets
from ._calls import Failure, Frames, Function, Step, Tasks, dumps
from ._errors import JobFailed
from ._objects import is_a
from ._result import Result
from ._storage import digest, start_writeback
from ._table_pieces import Form, News, Notes, Received
from ._table_schema import Heard, Schema, check_keys
from ._table_types import package
from ._tables import Table
from ._trail import Trail

# By default there is a bucket for each task, so that one is about as large as a task's tables.
_FEWEST_BUCKETS, _MOST_BUCKETS = 64, 1 << 14
# A sample takes so many keys for each bucket, from one task in so many.
_KEYS_A_BUCKET, _TASKS_A_SAMPLE = 256, 8


@dataclass
class Input:
    """One of a step's. If it is the only one, its name may be empty."""

    name: str
    tasks: Tasks
    map: Function | None

    @staticmethod
    def all_of(tasks: Any, map: Any, chunksize: int | None) -> list[Input]:
        """From those arguments of `Job.run`."""
        named = tasks if isinstance(tasks, dict) else {"": tasks}
        maps = map if isinstance(map, dict) else dict.fromkeys(named, map)
        if not all(isinstance(it, str) for it in named):
            raise TypeError("the names of the inputs must be strings")
        if maps.keys() != named.keys():
            raise ValueError(f"`map` must have a function for each input, {list(named)}")
        if any(isinstance(it, (str, bytes)) for it in named.values()):
            raise TypeError(
                "an input is a string, which would be taken letter by letter: pass a list"
            )
        return [Input(name, Tasks(it, chunksize), maps[name]) for name, it in named.items()]

    @staticmethod
    def items_of(inputs: list[Input]) -> list[Any]:
        """In one list, in which a result is one item."""
        sources = (it.tasks.source for it in inputs)
        return [item for it in sources for item in ([it] if isinstance(it, Result) else it)]


class _Source(NamedTuple):
    """The item that a table was made of. It is looked up only for an error."""

    step: TableStep
    task: int
    item: int

    def __str__(self) -> str:
        item = next(islice(self.step._items(self.task), self.item, None))
        name = self.step._inputs[self.step._locate(self.task)[0]].name
        return f"{item!r:.200}" + (f" (in {name!r})" if name else "")


class TableStep(Step):
    """The keywords are those of `Job.run`. `shared` holds the functions' last argument, if any."""

    def __init__(
        self,
        inputs: list[Input],
        reduce: Function | None,
        shared: tuple[Any, ...],
        state: str,
        *,
        by: str | Iterable[str],
        ordered: bool,
        spread: bool | str,
        buckets: int | None,
        write: str | None,
    ) -> None:
        self._inputs, self._reduce, self._shared = inputs, reduce, shared
        # Each worker has its own.
        self._notes, self._heard = Notes(state), [Heard() for _ in inputs]
        self._schemas: dict[tuple[News, ...], Schema] = {}
        self._by = [by] if isinstance(by, str) else list(by)
        self._is_ordered, self._write = bool(ordered), write
        names = [it.name for it in inputs]
        if not self._by or len({*self._by}) < len(self._by) or {*map(type, self._by)} != {str}:
            raise ValueError("`by` must be the name of a column, or a list of different names")
        if write not in (None, *_table_files.FORMATS):
            raise ValueError(f"`write` must be one of {_table_files.FORMATS}")
        if buckets is not None and (type(buckets) is not int or not 0 < buckets <= 1 << 20):
            raise ValueError("`buckets` must be an integer from 1 to a million")
        if len(inputs) != 1 and reduce is None or not inputs:
            raise ValueError("a step takes one input, or several and a `reduce` that joins them")
        if spread and spread not in names and not (spread is True and len(inputs) == 1):
            raise ValueError(f"`spread` must be True for a single input, or one of {names}")
        # A sort's equal keys only have to stay in order.
        spread = spread or self._is_ordered and reduce is None
        self._spread = names.index(spread) if spread in names else 0 if spread else None
        default = min(max(self.task_count(), _FEWEST_BUCKETS), _MOST_BUCKETS)
        self.buckets = Buckets([1] * (buckets or default))
        sizes = [(it.name, it.tasks.count(), len(Input.items_of([it]))) for it in inputs]
        self.settings = {
            "tasks: the inputs": digest(sizes),
            "map: by": digest(self._by),
            "map: ordered": str(self._is_ordered),
            "map: spread": str(self._spread),
            "map: buckets": str(buckets or default),
            "reduce: write": str(write),
        }

    def adopt(self, sampled: Result) -> None:
        """Takes its buckets from the result of its `sampling`, unless that has met no table."""
        fallback = Buckets([1]) if self._is_ordered else self.buckets
        self.buckets = next((buckets for _, buckets in sampled), fallback)

    def sampling(self) -> Step | None:
        """A step that must come first, if the buckets depend on the keys."""
        return _Sampling(self) if self._is_ordered or self._spread is not None else None

    def task_count(self) -> int:
        return sum(it.tasks.count() for it in self._inputs)

    def map(self, number: int, trail: Trail) -> Frames:
        place, own_number = self._locate(number)
        for source, item, table in self._tables_of(number, trail):
            try:
                buckets = self.buckets.of(table, self._by)
            except (KeyError, TypeError, ValueError) as error:
                raise Failure("the table of", item, error) from None
            if self._heard[place].is_news(table.layout, number):
                news = _table_pieces.news_of(table.layout, place, number, source.item, self._notes)
                yield from ((key, news) for keys in self._keys_of_parts for key in keys)
            if stretches := self._stretches(buckets, place, own_number):
                table = table.take(buckets.argsort(kind="stable"))
                yield from _table_pieces.cut(table, stretches, place, self._notes)

    @cached_property
    def _keys_of_parts(self) -> list[list[bytes]]:
        """For each bucket."""
        ends = list(accumulate(self.buckets.parts))
        return [list(map(_keys.encode, range(*it))) for it in zip([0, *ends], ends)]

    def _stretches(self, buckets: Any, place: int, task: int) -> list[tuple[bytes, int, int]]:
        """Where the rows for each key will lie, once they are in the order of their `buckets`."""
        counts, tasks = package("numpy").bincount(buckets), self._inputs[place].tasks.count()
        [filled] = counts.nonzero()
        ends, stretches = counts[filled].cumsum().tolist(), []
        for bucket, start, end in zip(filled.tolist(), [0, *ends], ends):
            keys = self._keys_of_parts[bucket]
            # Tasks fill a hot bucket's parts in their order, and other inputs go to all.
            if place == self._spread:
                keys = [keys[task * len(keys) // tasks]]
            stretches += [(key, start, end) for key in keys]
        return stretches

    def reduce(self, frames: Frames, trail: Trail) -> Frames:
        for encoded, pieces in _by_key(frames):
            number = int.from_bytes(encoded[4:], "big")
            trail.at(f"reduce of bucket {number}")
            inputs = _table_pieces.receive(pieces, len(self._inputs), self._notes)
            del pieces
            schemas = [self._schema_of(*it) for it in zip(self._inputs, inputs)]
            check_keys(schemas, self._by)
            if not any(len(rows) for it in inputs for rows, _ in it.rows):
                continue
            tables = list(map(_whole, schemas, inputs))
            del inputs
            if self._is_ordered:
                tables = [it.sorted_by(self._by) for it in tables]
            _task_files.begin_item()
            try:
                value, guesses = self._value_of(number, [it.in_own_kind() for it in tables])
            except BaseException as error:
                raise Failure("reduce of bucket", number, error) from None
            del tables
            if value is not None:
                self.pairs_made += 1
                yield encoded, dumps([(number, value)]) + guesses

    def _schema_of(self, its_input: Input, received: Received) -> Schema:
        """Every bucket has the same news, so a worker settles it once."""
        if not (received.news or received.earlier):
            raise JobFailed(
                f"the input {its_input.name!r} has given no table, so its columns are unknown: "
                "have one of its tasks return an empty one"
            )
        news = tuple(received.news)
        if received.earlier or news not in self._schemas:
            told = [(_Source(self, it.task, it.item), self._notes.read(it.note)) for it in news]
            saved = [("a saved task", it) for it in received.earlier]
            self._schemas[news] = Schema([*saved, *told], self._by)
        return self._schemas[news]

    def _value_of(self, number: int, tables: list[Any]) -> tuple[Any, bytes]:
        """With what `_table_files.write` returns."""
        value = tables[0]
        if self._reduce:
            frames = [it for it in tables if is_a(it, "pandas.DataFrame")]
            narrowed = [pair for it in frames for pair in _table_pandas.narrow_keys(it, self._by)]
            value = _tables.computed(self._reduce(*self._as_arguments(tables), *self._shared))
            if narrowed and is_a(value, "pandas.DataFrame", "pandas.Series"):
                value = _table_pandas.widen_keys(value, narrowed)
        if self._write is None or value is None:
            return value, b""
        if is_a(value, "pandas.DataFrame") and not len(value):
            # Its columns' types are guesses, with which the files could not be read together.
            return None, b""
        digits = max(5, len(str(sum(self.buckets.parts))))
        name = f"{number:0{digits}}.{self._write}"
        (folder := _task_files.out()).mkdir(exist_ok=True)
        guesses = _table_files.write(value, folder / name)
        start_writeback(folder / name)
        return name, guesses

    def _as_arguments(self, tables: list[Any]) -> list[Any]:
        """In the inputs' order, unless the function's parameters have their names."""
        named = {it.name: table for it, table in zip(self._inputs, tables)}
        with suppress(TypeError, ValueError):
            parameters = [*inspect.signature(self._reduce or print).parameters][: len(named)]
            if named.keys() == {*parameters}:
                return [named[it] for it in parameters]
        return tables

    def _items(self, number: int) -> Iterable[Any]:
        place, own_number = self._locate(number)
        return self._inputs[place].tasks.items(own_number)

    def _locate(self, number: int) -> tuple[int, int]:
        """The place of a task's input, and its number within that."""
        place = 0
        while number >= (count := self._inputs[place].tasks.count()):
            place, number = place + 1, number - count
        return place, number

    def _tables_of(
        self, number: int, trail: Trail, as_task: int | None = None
    ) -> Iterator[tuple[_Source, Any, Table]]:
        """Those of a task, each with its item. One without columns says nothing."""
        its_input = self._inputs[self._locate(number)[0]]
        for index, item in enumerate(self._items(number)):
            trail.at_item(number if as_task is None else as_task, index)
            _task_files.begin_item()
            try:
                if its_input.map:
                    given = its_input.map(item, *self._shared)
                else:
                    given = item[1] if isinstance(its_input.tasks.source, Result) else item
                source = _Source(self, number, index)
                yield from ((source, item, it) for it in _each_table(given) if it.names())
            except GeneratorExit:
                raise
            except BaseException as error:
                raise Failure("map of", item, error) from None


class _Sampling(Step):
    """Takes keys from some tasks of a `TableStep`, and makes its `Buckets` of those."""

    def __init__(self, step: TableStep) -> None:
        self._step = step
        self.settings = {**step.settings, "map: the sample": "of keys", "reduce: write": "None"}
        self._numbers: list[int] = []
        first = 0
        for place, its_input in enumerate(step._inputs):
            count = its_input.tasks.count()
            if step._is_ordered or place == step._spread:
                sampled = -(-count // _TASKS_A_SAMPLE)
                self._numbers += [
                    first + (2 * it + 1) * count // (2 * sampled) for it in range(sampled)
                ]
            first += count

    def task_count(self) -> int:
        return len(self._numbers)

    def map(self, number: int, trail: Trail) -> Frames:
        step, numpy = self._step, package("numpy")
        wanted = -(-_KEYS_A_BUCKET * len(step.buckets.parts) // len(self._numbers))
        keys: list[tuple[object, Table]] = []
        for source, item, table in step._tables_of(self._numbers[number], trail, as_task=number):
            try:
                keys.append((source, own := table.only(step._by)))
                step.buckets.of(own.take(numpy.arange(0)), own.names())
            except (KeyError, TypeError) as error:
                raise Failure("the table of", item, error) from None
        if keys:
            whole = _joined(keys)
            # A fixed stride could keep step with a pattern in the keys.
            fractions = numpy.arange(min(wanted, len(whole))) * (5**0.5 - 1) / 2 % 1
            sample = whole.take((fractions * len(whole)).astype(int))
            yield _keys.encode(0), dumps((source.task, source.item, sample))

    def reduce(self, frames: Frames, trail: Trail) -> Frames:
        step = self._step
        trail.at("the choice of buckets")
        for encoded, pieces in _by_key(frames):
            by_input: list[list[tuple[object, Table]]] = [[] for _ in step._inputs]
            for piece in pieces:
                place, source, sample = self._read(piece)
                by_input[place].append((source, sample))
            buckets = step.buckets
            if step._is_ordered:
                samples = [it for tables in by_input for it in tables]
                buckets = Buckets.by_ranges(_joined(samples), len(buckets.parts))
            if step._spread is not None and (samples := by_input[step._spread]):
                most = step._inputs[step._spread].tasks.count()
                buckets = buckets.spreading(_joined(samples), most)
            self.pairs_made += 1
            yield encoded, dumps([(0, buckets)])

    def _read(self, piece: bytes) -> tuple[int, object, Table]:
        """The place of its input, its source, and its keys."""
        if piece[0] == Form.EARLIER:
            place, sample = _table_pieces.read_earlier(piece)
            return place, "a saved task", sample
        task, item, sample = pickle.loads(piece)
        return self._step._locate(task)[0], _Source(self._step, task, item), sample

    def _items(self, number: int) -> Iterable[Any]:
        return self._step._items(self._numbers[number])


def _whole(schema: Schema, received: Received) -> Table:
    for rows, meanings in received.rows:
        schema.check_meanings(rows, meanings)
    return Table.joined(schema, [rows for rows, _ in received.rows])


def _joined(tables: list[tuple[object, Table]]) -> Table:
    """Each comes with its source."""
    schema = Schema([(source, it.layout) for source, it in tables], tables[0][1].names())
    return Table.joined(schema, [it.rows for _, it in tables])


def _each_table(given: Any) -> Iterator[Table]:
    """In what `map` has given: a table, any number of them, or None."""
    if (table := Table.of(given)) is not None:
        yield table
        return
    is_several = isinstance(given, (list, tuple, Iterator)) or hasattr(given, "read_next_batch")
    for each in () if given is None else given if is_several else [given]:
        if (table := Table.of(each)) is None:
            raise TypeError(
                "with `by`, `map` must give DataFrames, Arrow tables or NumPy record arrays, and "
                f"gave a {type(each).__name__}"
            )
        yield table


def _by_key(frames: Frames) -> Iterator[tuple[bytes, list[bytes]]]:
    """A frame without a key continues the one before."""
    latest = b""

    def key_of(frame: tuple[bytes, bytes]) -> bytes:
        nonlocal latest
        latest = frame[0] or latest
        return latest

    return ((key, [value for _, value in same]) for key, same in groupby(frames, key_of))

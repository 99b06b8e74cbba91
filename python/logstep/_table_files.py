"""The files of a step with `write=`.

Libraries guess a column's type from its values, so one bucket's file may have integers where
another's has floats, or no type at all. Few programs would read those as one table. So each
bucket says which types it has written, and if they differ, a further step writes all files again.
"""

from __future__ import annotations

import io
import pickle
import shutil
from pathlib import Path
from typing import Any

from . import _task_files
from ._objects import is_a
from ._result import Result
from ._storage import digest
from ._tables import Kind, Table, collected, package, without_outdated_dtypes

FORMATS = "parquet", "npy"


def write(thing: Any, path: Path) -> bytes:
    """In the format that the path ends in. Returns a digest of a table's columns and types."""
    if path.suffix == ".npy":
        if not is_a(thing, "numpy.ndarray"):
            raise TypeError(f'write="npy" takes NumPy arrays, and not a {type(thing).__name__}')
        package("numpy").save(path, thing, allow_pickle=False)
        return b""
    if is_a(thing, "polars.DataFrame", "polars.LazyFrame"):
        (frame := collected(thing)).write_parquet(path, compression="snappy")
        return digest(str(frame.schema)).encode()
    if (table := Table.of(thing)) is None:
        raise TypeError(f'write="parquet" takes tables, and not a {type(thing).__name__}')
    rows = table.rows
    if table.kind == Kind.NUMPY:
        rows = package("pyarrow").table({name: _for_arrow(rows[name]) for name in table.names()})
    if table.kind == Kind.PANDAS:
        # A categorical column without categories has any type.
        null = package("pyarrow").null()
        rows = _cast(rows, [null if _has_no_categories(it) else it.type for it in rows.columns])
    package("pyarrow.parquet").write_table(rows, path)
    return digest([(it.name, str(it.type)) for it in rows.schema]).encode()


def common_types(result: Result) -> bytes | None:
    """A pickled list of types that holds all the files' values, if they differ.

    It refuses files that cannot be one table, of which a reader might drop some values unasked.
    What `write` has returned follows the pickle in each of the result's records.
    """
    examples = {}
    for task in range(result._task_count()):
        for record in map(io.BytesIO, result._records(task)):
            [(_, name)] = pickle.load(record)
            if not (guesses := record.read()):
                return None
            examples[guesses] = name
    if len(examples) < 2:
        return None
    arrow, parquet = package("pyarrow"), package("pyarrow.parquet")
    schemas = [parquet.read_schema(result.files / name) for name in examples.values()]
    schemas = [it for it in schemas if it.names]
    columns = [{field.name: field.type for field in it} for it in schemas]
    if all(it == columns[0] for it in columns):
        return None
    remedy = "have `reduce` return the same columns, of the same types, for each bucket"
    for other in (it for it in schemas if it.names != schemas[0].names):
        raise TypeError(f"one file has {schemas[0].names} and another {other.names}: {remedy}")
    try:
        return pickle.dumps(arrow.unify_schemas(schemas, promote_options="permissive").types, 4)
    except arrow.ArrowException as error:
        raise TypeError(f"the files cannot be one table ({error}): {remedy}") from None


def rewrite(_: int, names: list[str], shared: tuple[Result, bytes]) -> str:
    """The `reduce` of the step that gives all files the `common_types` of a result."""
    [name], parquet, kinds = names, package("pyarrow.parquet"), pickle.loads(shared[1])
    (folder := _task_files.out()).mkdir(exist_ok=True)
    with parquet.ParquetFile(shared[0].files / name) as file:
        if file.schema_arrow.types == kinds:
            shutil.copyfile(shared[0].files / name, folder / name)
        else:
            parquet.write_table(_cast(file.read(use_threads=False), kinds), folder / name)
    return name


def _cast(rows: Any, kinds: list[Any]) -> Any:
    """Only a table of pandas may have an integer rounded to a float, as pandas would."""
    arrow, was = package("pyarrow"), rows.schema
    for place, (field, kind) in enumerate(zip(was, kinds)):
        if field.type != kind:
            column = arrow.nulls(len(rows), kind)
            if rows[place].null_count < len(rows):
                may_round = was.pandas_metadata is not None and arrow.types.is_floating(kind)
                column = rows[place].cast(kind, safe=not may_round)
            rows = rows.set_column(place, field.with_type(kind), column)
    return rows if rows.schema == was else without_outdated_dtypes(rows, was)


def _has_no_categories(column: Any) -> bool:
    is_coded = package("pyarrow").types.is_dictionary(column.type)
    return is_coded and not any(len(it.dictionary) for it in column.chunks)


def _for_arrow(column: Any) -> Any:
    """Arrow takes only this machine's order of bytes, and would end a string at its first zero."""
    if column.dtype.kind in "SU":
        arrow = package("pyarrow")
        is_text = column.dtype.kind == "U"
        return arrow.array(column.tolist(), arrow.string() if is_text else arrow.binary())
    return column.astype(column.dtype.newbyteorder("="), copy=False)

"""The files of a step with `write=`.

Libraries guess a column's type from its values, so one bucket's file may have integers where
another's has floats, or no type at all. Few programs would read those as one table. So each
bucket says which types it has written, and if they differ, a further step writes all files again.
"""

from __future__ import annotations

import base64
import io
import json
import pickle
import re
import shutil
from contextlib import suppress
from pathlib import Path
from typing import Any

from . import _table_pandas, _table_types, _task_files
from ._objects import is_a
from ._result import FILES, Result
from ._storage import digest
from ._table_schema import Kind
from ._table_types import Unlike, package
from ._tables import (
    Table,
    collected,
    decoded,
    digest_of_categories,
    from_polars,
    to_polars,
    with_index_as_columns,
)

FORMATS = "parquet", "npy"
# pyarrow cannot read some files with these types of Polars, or would not write them again as such.
_POLARS_ONLY = re.compile("Array|Categorical|Enum|Int128")
_REMEDY = "have `reduce` return the same columns, of the same types, for each bucket"


def write(thing: Any, path: Path) -> bytes:
    """In the format that the path ends in. Returns a digest of a table's columns and types.

    JSON may follow, with what the file's schema does not show: the columns without values, the
    digests of the categories that have an order, and the schema of a file for Polars alone.
    """
    if path.suffix == ".npy":
        if not is_a(thing, "numpy.ndarray"):
            raise TypeError(f'write="npy" takes NumPy arrays, and not a {type(thing).__name__}')
        package("numpy").save(path, thing, allow_pickle=False)
        return b""
    if is_a(thing, "polars.DataFrame", "polars.LazyFrame"):
        (frame := collected(thing)).write_parquet(path, compression="snappy")
        blank = [it.name for it in frame.iter_columns() if it.null_count() == len(it)]
        schema = None
        if _POLARS_ONLY.search(str(frame.dtypes)):
            # Arrow has no type for wide integers within a list, but files that agree need none.
            with suppress(TypeError):
                schema = from_polars(frame.clear()).schema
        return _guesses(str(frame.schema), blank, {}, schema)
    if (table := Table.of(thing)) is None:
        raise TypeError(f'write="parquet" takes tables, and not a {type(thing).__name__}')
    arrow = package("pyarrow")
    if table.kind == Kind.NUMPY:
        rows = arrow.table({name: _for_arrow(table.rows[name]) for name in table.names()})
    else:
        rows = _from_pandas(thing) if table.kind == Kind.PANDAS else table.in_own_kind()
    package("pyarrow.parquet").write_table(rows, path)
    blank, categories = [], {}
    for name, column in zip(rows.column_names, rows.columns):
        if column.null_count == len(column):
            blank.append(name)
        elif arrow.types.is_dictionary(column.type):
            if table.kind == Kind.PANDAS or column.type.ordered:
                categories[name] = digest_of_categories(column.chunk(0).dictionary)
    return _guesses([(it.name, _in_words(it.type)) for it in rows.schema], blank, categories)


def common_types(result: Result) -> bytes | None:
    """A pickled list of types that holds all the files' values, if they differ. It is a schema if
    Polars has to write them.

    It refuses files that cannot be one table, of which a reader might drop some values unasked.
    What `write` has returned follows the pickle in each of the result's records.
    """
    examples: dict[tuple[bytes, str], tuple[str, list[str]]] = {}
    categories: dict[str, set[str]] = {}
    of_polars: dict[bytes, str] = {}
    for task in range(result._task_count()):
        for record in map(io.BytesIO, result._records(task)):
            [(_, name)] = pickle.load(record)
            if not (guesses := record.read()):
                return None
            types, _, more = guesses.partition(b" ")
            blank, own_categories, schema = json.loads(more or b"[[], {}, null]")
            of_polars.update({types: schema} if schema else {})
            examples[types, str(blank)] = name, blank
            for column, known in own_categories.items():
                categories.setdefault(column, set()).add(known)
    # A reader would join their categories in the order of the files.
    uncoded = {column for column, known in categories.items() if len(known) > 1}
    if len({types for types, _ in examples}) < 2 and not uncoded:
        return None
    arrow = package("pyarrow")
    by_types = {types: name for (types, _), (name, _) in examples.items()}
    schemas = {
        types: pickle.loads(base64.b64decode(of_polars[types]))
        if types in of_polars
        else _schema_of(result.files / name)
        for types, name in by_types.items()
    }
    files = [(*it, schemas[types]) for (types, _), it in examples.items() if schemas[types].names]
    given = [schema for _, _, schema in files]
    if not uncoded and all(_by_name(it) == _by_name(given[0]) for it in given):
        return None
    for other in (it for it in given if it.names != given[0].names):
        raise TypeError(f"one file has {given[0].names} and another {other.names}: {_REMEDY}")
    common = arrow.schema([_common_field(files, it, it in uncoded) for it in given[0].names])
    return pickle.dumps(common if of_polars else common.types, 4)


def other_files(result: Result) -> list[str]:
    """Those that the step's functions have left beside its tables."""
    own = {name for _, name in result}
    names = (it[len(FILES) + 1 :] for it in result._file_names())
    return sorted(it for it in names if it not in own)


def carry(item: str | tuple[int, str], shared: tuple[Result, bytes]) -> list[tuple[int, str]]:
    """The `map` of the step that `rewrite` reduces, if there are `other_files`."""
    if not isinstance(item, str):
        return [item]
    (copy := _task_files.out() / item).parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(shared[0].files / item, copy)
    return []


def rewrite(_: int, names: list[str], shared: tuple[Result, bytes]) -> str:
    """The `reduce` of the step that gives all files the `common_types` of a result."""
    [name], parquet, kinds = names, package("pyarrow.parquet"), pickle.loads(shared[1])
    (folder := _task_files.out()).mkdir(exist_ok=True)
    if is_a(kinds, "pyarrow.Schema"):
        rows = _cast(
            from_polars(package("polars").read_parquet(shared[0].files / name)), list(kinds)
        )
        to_polars(rows).write_parquet(folder / name, compression="snappy")
        return name
    with parquet.ParquetFile(shared[0].files / name) as file:
        if file.schema_arrow.types == kinds:
            shutil.copyfile(shared[0].files / name, folder / name)
        else:
            fields = [field.with_type(kind) for field, kind in zip(file.schema_arrow, kinds)]
            parquet.write_table(_cast(file.read(use_threads=False), fields), folder / name)
    return name


def _schema_of(file: Path) -> Any:
    read = package("pyarrow.parquet").read_schema
    if read(file).pandas_metadata:
        # Until pandas has told Arrow of its intervals and periods, they are read as their parts.
        package("pandas.io.parquet").get_engine("pyarrow")
    return read(file)


def _guesses(types: Any, blank: list[str], categories: dict[str, str], schema: Any = None) -> bytes:
    more = [blank, categories, schema and base64.b64encode(pickle.dumps(schema, 4)).decode()]
    return (digest(types) + f" {json.dumps(more)}" * any(more)).encode()


def _in_words(kind: Any) -> str:
    """The name of pandas' periods lacks their unit, and that of its intervals their ends' type."""
    has_details = is_a(kind, "pyarrow.ExtensionType")
    return f"{kind} {kind.__arrow_ext_serialize__()!r}" if has_details else str(kind)


def _by_name(schema: Any) -> dict[str, Any]:
    return {it.name: (it.type, _table_types.enum_values(it)) for it in schema}


def _common_field(files: list[tuple[str, list[str], Any]], name: str, is_uncoded: bool) -> Any:
    """Each file comes with its columns without values, which have no say, and with its schema."""
    everyone = [(file, schema.field(name), name in blank) for file, blank, schema in files]
    given = [it for it in everyone if not it[2]] or [
        next((it for it in everyone if str(it[1].type) != "null"), everyone[0])
    ]
    fields, is_coded = [it for _, it, _ in given], package("pyarrow").types.is_dictionary
    if is_uncoded or not all(is_coded(it.type) or str(it.type) == "null" for it in fields):
        fields = [it.with_type(it.type.value_type) if is_coded(it.type) else it for it in fields]
    if len(given) < len(everyone) and hasattr(kind := fields[0].type, "closed"):
        # pandas reads a missing interval of integers as one of huge numbers.
        if package("pyarrow").types.is_integer(kind.subtype):
            fields[0] = fields[0].with_type(type(kind)(package("pyarrow").float64(), kind.closed))
    try:
        field = _table_types.common_field(fields)
    except Unlike:
        one, other = (
            given[it] for it in _table_types.first_unlike(fields, _table_types.common_field)
        )
        raise TypeError(
            f"the column {name!r} is of {one[1].type} in {one[0]}, and of {other[1].type} in "
            f"{other[0]}, and no type holds both: {_REMEDY}"
        ) from None
    return field if is_coded(field.type) else field.remove_metadata()


def _cast(rows: Any, fields: list[Any]) -> Any:
    """Only a table of pandas may have an integer rounded to a float, as pandas would."""
    arrow, notes, columns = package("pyarrow"), rows.schema.pandas_metadata, []
    for column, field in zip(rows.columns, fields):
        column = column if arrow.types.is_dictionary(field.type) else decoded(column)
        if notes and arrow.types.is_integer(column.type) and arrow.types.is_floating(field.type):
            column = column.cast(field.type, safe=False)
        try:
            columns.append(_table_types.converted(column, field.type))
        except ValueError as error:
            raise TypeError(
                f"the column {field.name!r} cannot be of {field.type}, as in other files "
                f"({error}): {_REMEDY}"
            ) from None
    if notes:
        # They hold only for the columns that still have the type that they had.
        same = {old.name for old, new in zip(rows.schema, fields) if old.type == new.type}
        notes["columns"] = [it for it in notes["columns"] if it["field_name"] in same]
    schema = arrow.schema(fields, notes and {"pandas": json.dumps(notes)})
    return arrow.Table.from_arrays(columns, schema=schema)


def _from_pandas(frame: Any) -> Any:
    """Parquet keeps only categories of text, and Arrow would spoil some others."""
    frame = with_index_as_columns(frame).copy(deep=False)
    for label, series in list(frame.items()):
        if series.dtype.name == "category" and series.cat.categories.inferred_type != "string":
            frame[label] = _table_pandas.without_categories(series)
    return package("pyarrow").Table.from_pandas(frame, preserve_index=False, nthreads=1)


def _for_arrow(column: Any) -> Any:
    """Arrow takes only this machine's order of bytes, and would end a string at its first zero."""
    if column.dtype.kind in "SU":
        arrow = package("pyarrow")
        is_text = column.dtype.kind == "U"
        return arrow.array(column.tolist(), arrow.string() if is_text else arrow.binary())
    return column.astype(column.dtype.newbyteorder("="), copy=False)

"""Which types of column may be joined, and as what. No value may change on the way.

A type is Arrow's, or NumPy's in a record array.
"""

from __future__ import annotations

import importlib
from typing import Any, Callable, Sequence

from ._objects import is_a

_UNITS = "s", "ms", "us", "ns"
_SHORT_DECIMAL_DIGITS, _LONG_DECIMAL_DIGITS = 38, 76
# Of the integers of so many bits.
_DIGITS = {8: 3, 16: 5, 32: 10, 64: 20}
_NUMPY_FAMILIES = {
    **dict.fromkeys("biufc", "numbers"),
    **{"U": "text", "S": "bytes", "M": "dates", "m": "durations"},
}


def package(name: str) -> Any:
    """Only steps on tables need these, so they are imported late."""
    try:
        return importlib.import_module(name)
    except ImportError as error:
        top = name.partition(".")[0]
        raise ImportError(f"a step on such tables needs {top}: `pip install {top}`") from error


class Unlike(Exception):
    """No type holds the values of them all."""


def key_family(kind: Any) -> str:
    """Keys of one family share a bucket if they are equal. A library may find others equal too."""
    if is_a(kind, "numpy.dtype"):
        family = _NUMPY_FAMILIES.get(kind.kind, str(kind))
    elif package("pyarrow").types.is_dictionary(kind):
        return key_family(kind.value_type)
    elif package("pyarrow").types.is_timestamp(kind):
        return "dates" if kind.tz is None else "moments with a zone"
    else:
        family = _family(kind)
    return {"bytes": "text", "bool": "numbers", "decimals": "numbers"}.get(family, family)


def common_dtype(dtypes: Sequence[Any]) -> Any:
    """For a field of record arrays. Raises `Unlike`."""
    if all(it == dtypes[0] for it in dtypes):
        return dtypes[0]
    families = {(_NUMPY_FAMILIES.get(it.base.kind, it), it.shape) for it in dtypes}
    if len(families) > 1:
        raise Unlike
    numpy = package("numpy")
    try:
        return numpy.dtype((numpy.result_type(*{it.base for it in dtypes}), dtypes[0].shape))
    except TypeError:
        raise Unlike from None


def common_field(fields: Sequence[Any]) -> Any:
    """For a column of Arrow tables. Raises `Unlike`."""
    typed = [it for it in fields if not package("pyarrow").types.is_null(it.type)] or fields
    if len({enum_values(it) for it in typed}) > 1:
        raise Unlike
    field = typed[0].with_type(_common_type([it.type for it in typed]))
    return field.with_nullable(any(it.nullable for it in fields))


def enum_values(field: Any) -> bytes:
    """Polars lists those of an Enum beside the type, and reads any other value as null."""
    notes: dict[bytes, bytes] = field.metadata or {}
    return b"".join(notes[it] for it in notes if it.startswith(b"_PL_ENUM_VALUES"))


def all_enum_values(field: Any) -> list[bytes]:
    """Those of each Enum within it."""
    inner = (field.type.field(it) for it in range(field.type.num_fields))
    return [
        *filter(None, [enum_values(field)]),
        *(it for own in inner for it in all_enum_values(own)),
    ]


def first_unlike(things: Sequence[Any], unite: Callable[[Sequence[Any]], Any]) -> tuple[int, int]:
    """The places of two, among some that `unite` refuses, to show the user."""
    for place in range(1, len(things)):
        try:
            unite([things[0], things[place]])
        except Unlike:
            return 0, place
    if len(things) <= 2:
        return 0, len(things) - 1
    one, other = first_unlike(things[1:], unite)
    return one + 1, other + 1


def converted(column: Any, kind: Any) -> Any:
    """To a common type. Raises ValueError if that would change a value."""
    if is_a(column, "numpy.ndarray"):
        return column if column.dtype == kind.base else _converted_array(column, kind.base)
    arrow = package("pyarrow")
    if column.type == kind:
        return column
    if column.null_count == len(column):
        return arrow.chunked_array([arrow.nulls(len(column), kind)])
    if _family(kind).startswith("intervals"):
        ends = arrow.chunked_array([it.storage for it in column.chunks]).cast(kind.storage_type)
        return kind.wrap_array(ends)
    if arrow.types.is_integer(column.type) and arrow.types.is_decimal(kind):
        # Arrow would go by the type's digits, and not by the values'.
        column = column.cast(arrow.decimal256(_DIGITS[64], 0))
    try:
        return column.cast(kind)
    except arrow.ArrowException as error:
        raise ValueError(str(error)) from None


def _converted_array(values: Any, dtype: Any) -> Any:
    numpy, result = package("numpy"), values.astype(dtype)
    if dtype.kind in "fc" and values.dtype.kind in "iu" and values.size:
        if max(int(values.max()), -int(values.min())) > 2 ** (numpy.finfo(dtype).nmant + 1):
            raise ValueError("an integer would be rounded")
    if dtype.kind in "mM" and ((result.astype(values.dtype) != values) & (values == values)).any():
        raise ValueError("a time would be out of range")
    return result


def _family(kind: Any) -> str:
    types = package("pyarrow").types
    families = {
        "numbers": types.is_integer(kind) or types.is_floating(kind),
        "decimals": types.is_decimal(kind),
        "text": types.is_string(kind) or types.is_large_string(kind),
        "bytes": types.is_binary(kind) or types.is_large_binary(kind),
        "dates": types.is_date(kind),
        "times": types.is_time(kind),
        "durations": types.is_duration(kind),
        "lists": types.is_list(kind) or types.is_large_list(kind),
        "structs": types.is_struct(kind),
        "maps": types.is_map(kind),
        "dictionaries": types.is_dictionary(kind),
    }
    if getattr(kind, "extension_name", "") == "pandas.interval":
        return f"intervals, closed {kind.closed}"
    if types.is_timestamp(kind):
        return f"moments in {kind.tz}"
    if types.is_fixed_size_list(kind):
        return f"lists of {kind.list_size}"
    if types.is_fixed_size_binary(kind):
        return "bytes"
    return next((name for name, is_it in families.items() if is_it), str(kind))


def _common_type(kinds: list[Any]) -> Any:
    arrow, first, families = package("pyarrow"), kinds[0], set(map(_family, kinds))
    # Types that compare equal may hold different Enums.
    if not first.num_fields and all(it == first for it in kinds):
        return first
    if "decimals" in families and families <= {"decimals", "numbers"}:
        return _common_decimal(kinds)
    if len(families) > 1:
        raise Unlike
    [family] = families
    if family == "numbers":
        return _common_number(kinds)
    if family in ("text", "bytes", "dates"):
        widest = {"text": arrow.large_string, "bytes": arrow.large_binary, "dates": arrow.date64}
        return widest[family]()
    if family.startswith(("moments", "times", "durations")) and hasattr(first, "unit"):
        return max(kinds, key=lambda it: _UNITS.index(it.unit))
    if family == "dictionaries":
        values = _common_type([it.value_type for it in kinds])
        return arrow.dictionary(arrow.int32(), values, all(it.ordered for it in kinds))
    if family.startswith("lists"):
        item = common_field([it.value_field for it in kinds])
        if any(map(arrow.types.is_large_list, kinds)):
            return arrow.large_list(item)
        return arrow.list_(item, getattr(first, "list_size", -1))
    if family == "maps":
        keys = common_field([it.key_field for it in kinds])
        return arrow.map_(keys, common_field([it.item_field for it in kinds]), first.keys_sorted)
    if family == "structs":
        return _common_struct(kinds)
    if family.startswith("intervals"):
        return type(first)(_common_type([it.subtype for it in kinds]), first.closed)
    if any(it != first for it in kinds):
        raise Unlike
    return first


def _common_number(kinds: list[Any]) -> Any:
    """Whether the largest integers fit is seen as they are converted."""
    arrow = package("pyarrow")
    is_float = any(map(arrow.types.is_floating, kinds))
    is_signed = any(map(arrow.types.is_signed_integer, kinds))
    is_narrower = arrow.types.is_integer if is_float else arrow.types.is_unsigned_integer
    has_to_grow = is_float or is_signed
    bits = max(it.bit_width * (2 if has_to_grow and is_narrower(it) else 1) for it in kinds)
    name = "float" if is_float else "int" if is_signed else "uint"
    return getattr(arrow, f"{name}{min(max(bits, 32 * is_float), 64)}")()


def _common_decimal(kinds: list[Any]) -> Any:
    arrow = package("pyarrow")
    if any(map(arrow.types.is_floating, kinds)):
        raise Unlike
    decimals = list(filter(arrow.types.is_decimal, kinds))
    whole = [it.precision - it.scale for it in decimals]
    whole += [_DIGITS[it.bit_width] for it in kinds if it not in decimals]
    scale = max(0, *(it.scale for it in decimals))
    if any(map(arrow.types.is_decimal256, decimals)):
        return arrow.decimal256(min(max(whole) + scale, _LONG_DECIMAL_DIGITS), scale)
    return arrow.decimal128(min(max(whole) + scale, _SHORT_DECIMAL_DIGITS), scale)


def _common_struct(kinds: list[Any]) -> Any:
    if all([it.name for it in kind] == [it.name for it in kinds[0]] for kind in kinds):
        return package("pyarrow").struct(list(map(common_field, zip(*kinds))))
    by_name: dict[str, list[Any]] = {}
    for field in (it for kind in kinds for it in kind):
        by_name.setdefault(field.name, []).append(field)
    fields = [common_field(it).with_nullable(True) for it in by_name.values()]
    return package("pyarrow").struct(fields)

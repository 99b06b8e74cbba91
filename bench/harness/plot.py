"""Plain SVG plots."""

import math
import statistics
from html import escape

WIDTH, LABELS, ROW, TOP = 760, 270, 28, 44
COLOURS = "#26b", "#5a5", "#7bb", "#b7a", "#ec4", "#f82", "#e55", "#976", "#123"


def bars(title, unit, rows, ours=lambda label: "logstep" in label):
    """A bar for the median of each row's values, from zero, and a dot for each value."""
    scale = (WIDTH - LABELS - 90) / (max(max(values) for values in rows.values()) or 1)
    height = TOP + ROW * len(rows) + 12
    shapes = []
    for number, (label, values) in enumerate(rows.items()):
        y, median = TOP + ROW * number, statistics.median(values)
        colour = "#2f6fb0" if ours(label) else "#aab2bb"
        shapes += [
            f'<text x="{LABELS - 10}" y="{y + 15}" text-anchor="end">{escape(label)}</text>',
            f'<rect x="{LABELS}" y="{y}" width="{median * scale:.1f}" height="20" fill="{colour}"/>',
            *(f'<circle cx="{LABELS + x * scale:.1f}" cy="{y + 10}" r="2.5"/>' for x in values),
            f'<text x="{LABELS + max(values) * scale + 8:.1f}" y="{y + 15}">'
            f"{_figure(median)} {escape(unit)}</text>",
        ]
    return _drawing(title, height, shapes)


def curves(title, x_unit, y_unit, series):
    """A line for each series, which maps x to y. Both axes are logarithmic."""
    left, right, bottom = 80, WIDTH - 200, 400
    xs = sorted({x for points in series.values() for x in points})
    powers = [math.log10(y) for points in series.values() for y in points.values()]
    ys = [10**power for power in range(math.floor(min(powers)), math.floor(max(powers)) + 2)]
    across, up = _log_scale(xs, left, right), _log_scale(ys, bottom, TOP + 10)
    shapes = [f'<text x="{right + 40}" y="{bottom + 20}">{escape(x_unit)}</text>']
    for x in xs:
        shapes.append(f'<text x="{across(x)}" y="{bottom + 20}" text-anchor="middle">{x:,}</text>')
    for y in ys:
        shapes += [
            f'<path d="M{left} {up(y)}H{right}" stroke="#d9dee3"/>',
            f'<text x="{left - 8}" y="{up(y) + 4}" text-anchor="end">{y:g} {escape(y_unit)}</text>',
        ]
    for number, (label, points) in enumerate(series.items()):
        colour, y = COLOURS[number % len(COLOURS)], TOP + 20 * (number + 1)
        path = " ".join(f"{across(x)},{up(value)}" for x, value in points.items())
        pen = f'fill="none" stroke="{colour}" stroke-width="{1.5 if number else 4}"'
        shapes += [
            f'<polyline points="{path}" {pen}/>',
            f'<path d="M{right + 14} {y - 4}h20" {pen}/>',
            f'<text x="{right + 40}" y="{y}">{escape(label)}</text>',
        ]
        if len(points) == 1:
            [(x, value)] = points.items()
            shapes.append(f'<circle cx="{across(x)}" cy="{up(value)}" r="4" fill="{colour}"/>')
    return _drawing(title, bottom + 36, shapes)


def _log_scale(ticks, start, end):
    span = math.log(ticks[-1] / ticks[0]) or 1
    return lambda value: round(start + (end - start) * math.log(value / ticks[0]) / span, 1)


def _drawing(title, height, shapes):
    shapes = [
        f'<rect width="{WIDTH}" height="{height}" fill="white"/>',
        f'<text x="12" y="26" font-size="15" font-weight="bold">{escape(title)}</text>',
        *shapes,
    ]
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{height}" '
        'font-family="sans-serif" font-size="13" fill="#1c2430">\n'
        + "\n".join(shapes)
        + "\n</svg>\n"
    )


def _figure(value):
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"

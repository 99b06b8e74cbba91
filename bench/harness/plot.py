"""Plain SVG plots."""

import statistics
from html import escape

WIDTH, LABELS, ROW, TOP = 760, 270, 28, 44


def bars(title, unit, rows, ours=lambda label: "logstep" in label):
    """A bar for the median of each row's values, from zero, and a dot for each value."""
    scale = (WIDTH - LABELS - 90) / (max(max(values) for values in rows.values()) or 1)
    height = TOP + ROW * len(rows) + 12
    shapes = [
        f'<rect width="{WIDTH}" height="{height}" fill="white"/>',
        f'<text x="12" y="26" font-size="15" font-weight="bold">{escape(title)}</text>',
    ]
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
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{height}" '
        'font-family="sans-serif" font-size="13" fill="#1c2430">\n'
        + "\n".join(shapes)
        + "\n</svg>\n"
    )


def _figure(value):
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"

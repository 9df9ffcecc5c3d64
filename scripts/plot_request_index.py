#!/usr/bin/env python3
"""Plots journal/request-index-*.csv into docs/images/request-index.svg. Needs matplotlib."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.ticker import LogLocator

ROOT = Path(__file__).resolve().parent.parent
SERIES_LABELS = {
    "archive": "archive with index, 1 thread",
    "table": "index table alone, 1 thread",
    "fjall": "fjall alone, 8 threads",
}
# Column, title, and the divisor from the column's unit to the title's.
PANELS = [
    ("bindings_per_second", "million bindings/s", 1e6),
    ("batch_p99_ms", "p99 of 2,000 bindings, ms", 1),
    ("batch_max_ms", "maximum of 2,000 bindings, ms", 1),
    ("rss_mb", "RSS, GB", 1e3),
    ("disk_mb", "disk, GB", 1e3),
]


def main() -> None:
    plt.rcParams["svg.fonttype"] = "none"
    figure, grid = plt.subplots(2, 3, figsize=(11, 6), layout="constrained")
    *panel_axes, legend_axes = grid.flat
    for name, label in SERIES_LABELS.items():
        text = (ROOT / f"journal/request-index-{name}.csv").read_text(encoding="utf-8")
        rows = list(csv.DictReader(text.splitlines()))
        for axes, (column, title, divisor) in zip(panel_axes, PANELS, strict=True):
            points = [row for row in rows if column in row]
            sizes = [int(row["bindings"]) for row in points]
            axes.plot(sizes, [float(row[column]) / divisor for row in points], label=label)
            axes.set(title=title, xlabel="stored bindings", xscale="log", yscale="log")
            axes.yaxis.set_major_locator(LogLocator(subs=(1, 3)))
            axes.yaxis.set_major_formatter("{x:g}")
            axes.tick_params(axis="y", which="minor", labelleft=False)
            axes.grid(visible=True, which="both", alpha=0.2)
    legend_axes.axis("off")
    legend_axes.legend(*panel_axes[0].get_legend_handles_labels(), loc="center", frameon=False)
    figure.savefig(ROOT / "docs/images/request-index.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()

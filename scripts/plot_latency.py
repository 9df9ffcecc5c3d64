#!/usr/bin/env python3
"""Plots each second's latency and failures from a `leafsign bench --json` report.

Needs matplotlib. Reports of `leafsign bench check --json` and `fault-run` have the same format.
"""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.ticker import LogLocator, NullFormatter, ScalarFormatter

# Shorter faults are drawn this wide, in seconds.
MIN_FAULT_WIDTH = 0.5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the JSON report")
    parser.add_argument("output", type=Path, help="a .png or .svg file")
    parser.add_argument("--title", default="")
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text(encoding="utf-8-sig"))

    figure, axes = plt.subplots(figsize=(10, 4), layout="constrained")
    draw_latency(axes, report)
    draw_faults(axes, report)
    figure.suptitle(arguments.title)
    figure.legend(loc="outside lower center", ncols=6, frameon=False)
    figure.savefig(arguments.output, dpi=110)


def draw_latency(axes: Axes, report: dict[str, Any]) -> None:
    """Draws p99 and p50 per label, and marks each second with a failed request."""
    for label, rows in report["seconds"].items():
        seconds = [row["second"] for row in rows]
        (line,) = axes.plot(
            seconds, [row["p99_ms"] for row in rows], lw=1, label=f"{label} p99"
        )
        medians = [row["p50_ms"] for row in rows]
        axes.plot(
            seconds, medians, ":", lw=1, color=line.get_color(), label=f"{label} p50"
        )
    failed = [
        row
        for rows in report["seconds"].values()
        for row in rows
        if row["failed_count"]
    ]
    if failed:
        seconds = [row["second"] for row in failed]
        axes.plot(
            seconds, [row["max_ms"] for row in failed], "rx", label="failed requests"
        )
    axes.set(
        xlabel="scheduled time (s)", ylabel="latency with retries (ms)", yscale="log"
    )
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter(ScalarFormatter())
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.grid(axis="y", alpha=0.3)
    axes.margins(x=0)


def draw_faults(axes: Axes, report: dict[str, Any]) -> None:
    """Shades and names the interval of each fault."""
    for fault in report["faults"]:
        start = (fault["start_ms"] - report["start_time_ms"]) / 1000
        width = max((fault["end_ms"] - fault["start_ms"]) / 1000, MIN_FAULT_WIDTH)
        axes.axvspan(start, start + width, color="gray", alpha=0.15, lw=0)
        transform = axes.get_xaxis_transform()
        axes.text(
            start,
            0.98,
            fault["name"],
            transform=transform,
            rotation=90,
            size=8,
            ha="right",
            va="top",
        )


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Plots committed height and memory over time from testbed reports. Needs matplotlib."""

import argparse
import importlib
import json
from pathlib import Path


def main() -> None:
    """Draws one column for each report: committed height above, memory below."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "reports", type=Path, nargs="+", help="report.json files of benchmark.py"
    )
    parser.add_argument(
        "--output", type=Path, required=True, help="a .png or .svg file"
    )
    arguments = parser.parse_args()
    # Imported by name, so that type checking does not need the package.
    pyplot = importlib.import_module("matplotlib.pyplot")
    column_count = len(arguments.reports)
    figure, axes = pyplot.subplots(
        2, column_count, sharex="col", squeeze=False, figsize=(5 * column_count, 5)
    )
    for path, height_axes, memory_axes in zip(arguments.reports, *axes, strict=True):
        report = json.loads(path.read_text())
        series = report["nodes"][0]["series"]
        seconds = [point["seconds"] for point in series]
        heights = [point["committed_height"] for point in series]
        height_axes.plot(seconds, heights, label="Committed height")
        bound = (report["limit_seconds"], report["committed_height"])
        height_axes.plot(*bound, "k+", markersize=12, label="Physical bound")
        height_axes.set(title=path.resolve().parent.name.split(".")[0], ylabel="Blocks")
        for field, label in (
            ("rss_bytes", "RSS"),
            ("buffered_bytes", "Buffered bytes"),
        ):
            memory_axes.plot(
                seconds, [point[field] / 1e6 for point in series], label=label
            )
        memory_axes.set(xlabel="Seconds", ylabel="MB", ylim=(0, None))
        height_axes.legend()
        memory_axes.legend()
    figure.tight_layout()
    figure.savefig(arguments.output, dpi=90)


if __name__ == "__main__":
    main()

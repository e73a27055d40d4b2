"""Draws latency against load, from reports that `tidemark bench run --json` saved.

pip install matplotlib
python benchmarks/plot.py latency.svg REPORT...
"""

import argparse
import json
from pathlib import Path

from matplotlib import pyplot

LIMIT_MS = 200


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("picture", type=Path)
    parser.add_argument("reports", type=Path, nargs="+", help="each is labelled with its file's name")
    arguments = parser.parse_args()

    pyplot.rcParams["svg.fonttype"] = "none"
    figure, axes = pyplot.subplots(figsize=(7, 4.2), layout="constrained")
    for number, report in enumerate(arguments.reports):
        steps = sorted(json.loads(report.read_text())["steps"], key=lambda step: step["offered_rate"])
        rates = [step["offered_rate"] for step in steps]
        # A p99 is null, and so leaves a gap, where over 1% of searches were refused.
        for share, style in [("p99", "o-"), ("p50", ".--")]:
            times = [step["searches"][f"{share}_ms"] for step in steps]
            axes.plot(rates, times, style, color=f"C{number}", label=f"{report.stem}, {share}")
    axes.axhline(LIMIT_MS, color="grey", linewidth=0.8)
    axes.set(xlabel="Searches a second", ylabel="Latency (ms)", xlim=(0, None), ylim=(0, None))
    figure.legend(frameon=False, loc="outside lower center", ncols=2)
    figure.savefig(arguments.picture, metadata={"Date": None})


if __name__ == "__main__":
    main()

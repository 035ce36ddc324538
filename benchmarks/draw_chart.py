"""Draw docs/queries.svg from the table of the reference queries in docs/performance.md."""

import re

from matplotlib import pyplot
from workload import REPOSITORY_DIRECTORY

DOCS_DIRECTORY = REPOSITORY_DIRECTORY / "docs"


def main() -> None:
    """Write the chart of the main query and of the geometric mean."""
    page = (DOCS_DIRECTORY / "performance.md").read_text()
    (table,) = re.findall(
        r"^\| query \| rumordb \| rumordb, first.*\n(?:\|.*\n)+", page, re.MULTILINE
    )
    rows = [[cell.strip(" *") for cell in line.split("|")[2:-1]] for line in table.splitlines()]
    panels = {"Revenue by region and week": rows[2], "Geometric mean of six queries": rows[-1]}
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "rumordb"})
    figure, axes = pyplot.subplots(1, 2, figsize=(9, 2.4), sharey=True, layout="constrained")
    colors = ["tab:blue" if engine == "rumordb" else "silver" for engine in rows[0]]
    for axis, (title, cells) in zip(axes, panels.items(), strict=True):
        bars = axis.barh(rows[0], [float(cell) for cell in cells], color=colors)
        axis.bar_label(bars, fmt="%.2f s", padding=3)
        axis.set(title=title, xticks=[])
        axis.margins(x=0.15)
        axis.spines[["top", "right", "bottom"]].set_visible(False)
    axes[0].invert_yaxis()
    caption = "300 million sales on 32 cores; lower is better. † Earlier run on another machine."
    figure.supxlabel(caption, fontsize="medium")
    figure.savefig(DOCS_DIRECTORY / "queries.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()

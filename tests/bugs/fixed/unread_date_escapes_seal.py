"""A seal by date passes over a date that import took for a number or a code. --control has ISO dates."""

from pathlib import Path

from tools_lib import CONTROL, Cluster, main

DATES = ["43557", "1554163200", "H31.4.2"]


def case():
    cluster = Cluster()
    table = Path(cluster.folder, "orders.csv")
    rows = [f"order-{date},minor,{'2019-04-02' if CONTROL else date}" for date in DATES]
    table.write_text("\n".join(["id,text,when", *rows]))
    cluster.client("import", table, "--blank-vectors")
    done = cluster.client("seal", "--where", "when>=2019-01-01", "--forever", "--yes", check=False)
    named = done.stdout + done.stderr if done.returncode else ""
    return any(id not in named for id in cluster.ids("minor"))


main(case)

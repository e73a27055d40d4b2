"""Import stores, with no error, a name that a linked style sheet hides. --control has the same style in the page."""

from pathlib import Path

from tools_lib import CONTROL, Cluster, main

STYLE = ".x{display:none}"


def case():
    cluster = Cluster()
    page = Path(cluster.folder, "order.html")
    page.with_suffix(".css").write_text(STYLE)
    head = f"<style>{STYLE}</style>" if CONTROL else "<link rel='stylesheet' href='order.css'>"
    page.write_text(f"{head}<p>A minor<span class='x'> Jane</span></p>")
    done = cluster.client("import", str(page), "--blank-vectors", check=False)
    if done.returncode:
        assert "--keep-hidden" in done.stderr
    return bool(cluster.ids("Jane"))


main(case)

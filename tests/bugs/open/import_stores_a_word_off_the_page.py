"""A browser draws a short word wholly off the left edge of a page, and import stores it. With --control the word is further off,
and the page is refused."""

from pathlib import Path

from tools_lib import CONTROL, Cluster, main


def case():
    cluster, shift = Cluster(), 500 if CONTROL else 45
    page = Path(cluster.folder, "order.html")
    page.write_text(
        f'<html><body><p>The motion is</p><p style="margin-left:-{shift}px">not</p><p>denied.</p></body></html>'
    )
    imported = cluster.client("import", page, "--blank-vectors", check=False)
    if "off the page" in imported.stderr:
        return False
    assert imported.returncode == 0
    return cluster.ids("not", session=cluster.write("keyword", [])["session"]) != []


main(case)

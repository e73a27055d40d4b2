"""A documented limit. A rule is lifted and then made again. A late copy of the lift, sent without `land_within`, ends the
new rule, and the docket's next filing is public. --control sends the lift with `land_within`."""

from nodes import Cluster
from sealing_lib import CONTROL, file_everywhere, must_run, run, wait_for


def main():
    c = Cluster()

    def seal():
        return must_run(c, "seal", "--where", "docket=24-1138", "--forever", "--yes")

    seal()
    lift, before = (
        "/v1/seal-rules/" + c.must("GET", "/v1/seal-rules")["rules"][0]["id"],
        c.write("keyword", []),
    )
    if CONTROL:
        lift += f"?session={before['session']}&land_within=100"
    code, answer = c.call("DELETE", lift)
    assert code in (200, 400), answer
    assert wait_for(lambda: c.write("keyword", [])["commit"] > before["commit"] + 100, 60, 0)
    seal()
    print("the same lift arrives again:", c.call("DELETE", lift)[0])
    file_everywhere(c, id="petition", text="the informant is Jane Roe", fields={"docket": "24-1138"})
    code, document = c.call("GET", "/v1/documents/petition")
    print("the docket's next filing:", code, document.get("text"))
    return code == 200


run(main)

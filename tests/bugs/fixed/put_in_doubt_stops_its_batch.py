"""A rule refuses a whole batch for one put in doubt, so an unrelated filing is not saved. With --control that put matches plainly."""

from tools_lib import CONTROL, Cluster, main


def case():
    cluster = Cluster()
    cluster.client("seal", "--where", "docket=24-cv-1138", "--forever", "--yes")
    dockets = {"sealed": "24-cv-1138" if CONTROL else "24-CV-1138", "public": "24-cv-2000"}
    ops = [cluster.put("keyword", id, fields={"docket": docket}) for id, docket in dockets.items()]
    code, answer = cluster.call("POST", "/v1/indexes/keyword/write", {"ops": ops, "wait": "searchable"})
    print(code, answer)
    assert code == 200 or answer["error"]["code"] == "values_in_doubt"
    return not cluster.read("public").get("text")


main(case)

"""A walled filing has the same citation as an open one. In a colleague's check the finding is then withheld, where the walled
caller's own check finds the open one, so she learns that another exists. With --control the walled one has another citation."""

from sealing_lib import file_everywhere
from tools_lib import CONTROL, main
from walls_lib import Cluster


def case():
    cluster, text = Cluster(), "See Roe v. Ames, 400 U.S. 50."

    def file(id, title, citation, matter):
        file_everywhere(cluster, id=id, fields={"title": title, "citation": [citation], "matter": matter})

    def opened():
        receipt = cluster.must("POST", "/v1/check", {"text": text, "receipt": True})["receipt"]
        code, answer = cluster.call("POST", "/v1/receipts/open", {"receipt": receipt}, by="walled")
        assert code == 200, answer
        print(answer["citations"], "withheld:", answer["withheld"])
        return answer["citations"], answer["withheld"]

    file("open", "Brandt v. Iowa", "400 U.S. 50", "M-1")
    before = opened()
    file("walled", "Roe v. Ames", "400 U.S. 60" if CONTROL else "400 U.S. 50", "M-7")
    return opened() != before


main(case)

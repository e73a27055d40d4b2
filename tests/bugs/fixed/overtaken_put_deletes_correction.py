"""One writer's large batch has revision 2 of some filings, in a rule's docket. Meanwhile another writer saves their public revision 3,
which is then destroyed. It must be shown after a release. --control: the batch is sent after the corrections."""

from concurrent.futures import ThreadPoolExecutor

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    c = Cluster(logs=3, gateways=2)
    c.seal("docket=24-1138")
    for round in range(3):
        ids = [f"filing-{round}-{n}" for n in range(100)]
        c.load([dict(id=id, fields={"docket": "public"}) for id in ids])
        ops = [c.put("keyword", id, 2, "misfiled", {"docket": "24-1138"}) for id in ids]
        for n in range(2000):
            ops.append(
                c.put("keyword", f"other-{round}-{n}", text=" ".join(f"w{n * k % 9973}" for k in range(300)))
            )
        batch = {"ops": ops, "stamp": c.write("keyword", [])["commit"]}

        def send():
            c.must("POST", "/v1/indexes/keyword/write", batch, gateway=1)

        with ThreadPoolExecutor(1) as pool:
            sending = None if CONTROL else pool.submit(send)
            for id in ids:
                c.write("keyword", [c.put("keyword", id, 3, "corrected", {"docket": "public"})])
            sending.result() if sending else send()
        c.release(*ids, quiet=True)
        read = {"ids": ids, "session": c.write("keyword", [])["session"]}
        documents = c.must("POST", "/v1/indexes/keyword/read", read)["documents"]
        if lost := [it for it in documents if it.get("text") != "corrected"]:
            print(lost[:3])
            return True
    return False


main(case)

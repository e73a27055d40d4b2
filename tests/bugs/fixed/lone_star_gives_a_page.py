"""A filing with no pages gets one from a lone star, and Lexis's n1 notes get the last page."""

from tools_lib import CONTROL, Cluster, main

MORE = "The court went on at some length about it. " * 12
TEXTS = {
    "dial": f"She then dialed *69 to learn who called. {MORE} zebra {MORE}",
    "quote": f'The brief quotes: "the right of privacy is *153 broad enough". {MORE} zebra {MORE}',
    "lexis": f"It [*10] is so. n1 {MORE} and [*11] so {MORE}\n\nAffirmed.\n\nn1 {MORE} zebra {MORE}",
}


def case():
    cluster = Cluster()
    cluster.load(
        [{"id": id, "text": text.replace("*", "") if CONTROL else text} for id, text in TEXTS.items()]
    )
    hits = cluster.must("POST", "/v1/search", {"text": "zebra", "passages": 1})["hits"]
    pages = {hit["id"]: hit["passages"][0]["page"] for hit in hits}
    print(pages)
    return any(pages.values())


main(case)

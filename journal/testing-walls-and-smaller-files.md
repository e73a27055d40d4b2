# Testing walls, smaller files, scouts and the new ways of feeding

The tester was a model that wrote none of this code, though it read some to choose its cases. It ran real processes of a release build, from about b5c94469, and of 0.5.0.
Each figure is from one run on a crowded machine, so none is a timing. The faults are given as they were found; their fixes are not checked here.

## What was wrong

**An old hold opened the vectors of every later walled revision.** A walled analyst holds a view. A filing then moves behind the wall, and is edited there. She searches with the held keyword commit and
today's dense and token commits. The old keyword row passes, so the hit has the walled revision's number and scores. Four unit queries gave back its whole vector.
The other way round, a read of old vectors tests today's keyword row. So once a filing leaves the wall, a hold shows the vectors that it had behind it.
The test against a twin misses both, since it names only three commits of one moment, and never reads vectors with `at`.

**Covered text was stored from 16 of 49 files,** with exit code 0 and no warning. The files were made by hand, and Poppler or LibreOffice drew each of the 16 with the word unreadable. Three others showed it, and were rightly stored.

| Format | The word was | Cause |
| --- | --- | --- |
| Word | Under a black box that says `(b)(6)`, `Attorney-Client Privilege` or `Jane Doe` | A shape with words counted only if they were one of a few, such as `REDACTED` |
| Word | Under a picture, a thick line, or VML's `shape` | Those kinds were not tested |
| Word | Black on a black shape behind it; black on black or white on white in a text box | That background was unknown, and so taken as safe |
| PDF | In grey's black, on a bar of CMYK's black | The two differ by just over the tolerance |
| PDF | Under a scribble of 2-point strokes | Thin strokes were dropped one by one |
| PDF | Black on a black pattern or shading | Both stood for one middling colour |
| PDF | Under a square's thick border, a Type 3 font's boxes, or a soft mask | None was painted |

The common fault is that what the reader does not know counts as showing the text. The import of HTML assumes the opposite.

**The same token vectors were reported as `lost` after the upgrade.** 19 of 19 puts that 0.5.0 had saved came back in `superseded` and `lost` when they were sent again, with no stamp or their old one. 0.5.0 lists none as lost.
They are now encoded with 16-bit scales. The shard allows for that when it applies a put, but the answer to the writer did not. Nothing was really lost.

**The record of reads has only the hits' ids.** A facet on `title` with a limit of 1 showed five titles, and the line had one id. The docs did not say so.

## What held

| Of | Tried | Result |
| --- | --- | --- |
| Walls | 276 requests before and after walled filings came, some with only text or only vectors: names, citations, roots, plurals, facets, warnings, `since`, `cites`, `like`, lists, reads and a brief | No difference but in scores, order and staleness, which were not compared |
| | Colleagues' cursors and receipts, refusals for staleness, status, metrics, `mcp`, `changes`, patches, and a filter changed under a hold | Nothing beyond what the docs allow |
| | 40 walled filings that cite a shown one | They lift it for an admin, and not behind the wall |
| Tokens | 22 good and bad ones, a rotated set, an empty set, and an expired key | As documented |
| `--audit-reads` | A full device, a blocked pipe, a closed pipe, a removed file, and `TIDEMARK_LOG=error` | 503 for the first three. The pipe had 646 lines for 646 answers. The last two still log |
| Formats | 20,000 filings at 8 bits and 8,000 at 4, with odd ids, fields and vectors, loaded by 0.5.0. Then the upgrade, and four rounds of edits with a killed or emptied shard | Every read, and 150 held searches and their receipts, kept their bits |
| | Each half of the replicas alone; a restore into three partitions | The same bits. After the restore, only exact searches were compared |
| | An erasure, and a restart of all nodes | No file has an erased field's name or value, and the rest read as before |
| Scouts | 400 searches of 60,000 filings in 2 and in 17 partitions, with ties, filters, three walls, second pages, a seal of 70%, and killed shards | Exact and keyword searches never differed. One or two approximate ones did |
| | The same under one hold of 120,000 filings, before and after a split from 2 to 16 | None differed. Recall was at least 0.997 behind walls that hide 1%, 50% and 99% |
| Patches | 72 at once on one filing; 120 races with corrections, seals and redactions; races with a rule; late copies; bad input | No field was lost, no draft came back, and nothing that a rule matches was shown |
| `import -` | A letter cut between writes, repeats in later parts, bad and cut lines, `--redact` | As documented |
| `encode --follow` | 40 corrections, reversals, patches and redactions, three kills, a killed shard, and a release | Every vector was that of its filing's last text |

The approximate searches that differed looked like a fault of the scouts. But each cluster trains its own codebook. A split keeps the codebook, and then none differed.

One oddity does no harm: a patch that follows a delete or a higher put of its filing in one batch gets 200 and does nothing, where 409 might be expected.

## The looser comparison in `stored_veils`

bd4cf809 lets token values differ by one part in 2,048. It hides no broken promise. It applies in one place, to filings that are put again into a new cluster, and no promise gives those the same bits.
Upgraded rows and holds are still compared exactly, and so are revisions and what is shown. The bound is four times the format's worst rounding, so one part in 8,000 should do.
The same rounding caused the false `lost` above, which that test does not look at.

## Not tried

The console, a JWK set at a URL, RS256 and EdDSA, scans with OCR, real courts' PDF files, shards with too little memory, and the follower after a restore.

# A second look at walls, releases and unread answers

A model that had written none of these fixes ran them as separate processes, from release builds.

## Found

| Find | Outcome |
| --- | --- |
| The bound on unread answers cut off HTTP/2 clients that were reading. This was new | [Fixed](bugs/bound-cuts-off-readers.md) |
| A correction during a restore showed the walled draft's vectors | [Fixed](bugs/correction-overtakes-a-restore.md) |
| A short form in a colleague's check told of a walled case | [Fixed](bugs/short-form-tells-a-walled-case.md) |
| A walled draft's text that arrives after its correction leaves its vectors shown, if they name no text | [Open](../tests/bugs/open/late_walled_draft_leaves_its_vectors.py). The store would have to mark a row when another text loses to it. Not tried |
| A colleague's check withholds a finding for a walled filing that shares an open one's citation, which tells that it exists | [Open](../tests/bugs/open/check_receipt_tells_of_a_shared_citation.py). The check would have to be made again as the reader. Not tried |

## What held

- A lifted rule's release went through backups from before the rule, before the release and after it, into one and three partitions. It survived an erasure and a restart.
  An export and an audit log each brought it to a restored cluster that lacked it.
  It did not reach the same rule made again, even when imported once more, and a sealed filing stayed sealed.
- The same held with one new gateway among nodes of 0.6.0, and through a backup that 0.6.0's program made. A gateway of 0.6.0 goes on withholding the hit.
- 3,000 random drafts read the same in a colleague's receipt, whether a case was walled or unknown, when no open case came just before it in its volume.
- A sorted list of groups went on through new filings, edits, corrections, patches, seals and a rule, and got 410 when a match moved behind the wall.
- The log of reads had the documented hash for a text with an en dash, a number and a list's values.

Three unit tests had never run without their fixes. Their cases were run as processes, on the build from before the fixes and on one with them:

| Case | Before | After |
| --- | --- | --- |
| 12,000 unread answers | The gateway grew by 1,520 MiB | By 275 MiB, in a debug build with the fixes above |
| Four spellings against old seals that 0.5.0 exported | All four filings were shown | None was |
| A `like` receipt of 0.6.0, after a new codebook | It lost both hits | It kept them |

## Changed tests

| Test | Verdict |
| --- | --- |
| A lifted rule and older receipts | Right. The old one wanted a lift alone to release, against the docs. The new one also tests a seal and a late copy |
| A repeated whole release succeeds | Right, since the rule itself is still there to release. An unknown id is still refused |
| A check's like name, sorted groups, a resent text | As strict or stricter |

This look changed one itself. The test of closing at the bound now sends `POST`, since a `GET` is refused first. Its counts and assertions are the same.

## The limits

This checks [the trials](limits-of-walls-and-seals.md) by reading them and their patch, which was not built again. A refusal that costs only availability counts as a fix.

| Limit | Was the attempt real? | Is no fix possible? | Verdict |
| --- | --- | --- | --- |
| First vectors that name no text | Yes | The two histories do look alike. But hiding all such vectors works, and a late draft can be told apart | Open bug |
| Statistics of earlier commits | Yes | Right. A hold must keep its scores, so refusing would lose what it keeps | Limit |
| Missing audit logs | Yes | No. Refusing worked. The objection is to one flag's two meanings, and a list of gateways in the backup is untried | [Open bug](../tests/bugs/open/audit_import_misses_a_gateway.py): it succeeds, and a sealed filing is shown |
| A rule and a deleted revision | Argued only | Right once the revision is erased, and a rule must not depend on when that was. Withholding every redacted filing would hide what matches no rule | Limit |
| Spellings of a rule from before 0.6.0 | Yes | Right. Only withholding every hit of every older receipt would do, which promise 9 forbids | Limit |
| Old receipts of `like` and `cites` | Partly | Right at level 7 and after a restore. A source that is patched or sent again is fixable, and untried | Open bug for that part |
| Import's overhang and distant overlaps | Yes, the earlier one | No. Refusing cost 3 of 207 EDGAR pages for overlaps. For the overhang it cost 7 more, and 67 of 799 from word processors. `--keep-hidden` takes them | [Open bug](../tests/bugs/open/import_stores_a_word_off_the_page.py) |

A receipt that withholds a released text from after the backup now has [its test](../tests/bugs/open/receipt_withholds_a_text_from_after_the_backup.py).

## Leads

- A handover's text can lose to a writer's correction just as a restored one did. It was not run, nor were silent TLS sockets.
- The log of reads has unsalted hashes of common values, so it confirms a guess of a docket that has been erased.

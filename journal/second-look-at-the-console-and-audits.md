# A second look at the console, the audit log and settling

A tester, a model that wrote none of them, tried fb179690, 46524b9b and ef37fe74 on real processes and in Chromium.

## What held

- Repeated, mixed and late decisions took no unseen text, at level 8 and on a cluster that 0.6.0 had made.
- Under a steady lag of 9 s, listing, exporting, importing and making a rule all ended.
- A key that was revoked during its body got 401 for a write, a hold and a `GET`. An encoder's key listed no withheld filing.
- JSON events listed ids with quotes, colons and accents, and a torn JSON line swallowed no event. The failed sync's script passed again.
- While each of three log nodes was paused in turn, 3,487 calls each of `since` and `changes` took the other gateway's commit as their own.
- Of 209 real quotations from Cite, the check found 202 and faulted none. It tied no quotation to the citation in the other 7.

## What was found, and mended

- [Cite changed quoted text](bugs/console-cite-changed-the-authors-signs.md).
- [Back showed the last person's draft](bugs/console-back-showed-a-draft-in-older-browsers.md) without the Navigation API.
- [An expired key hid Sign out](bugs/console-no-sign-out-after-expiry.md).
- [A reload lost a draft](bugs/console-reload-lost-a-linked-draft.md).
- [A whole release failed](bugs/whole-release-named-what-nobody-can-settle.md) after a seal, and through a gateway of 0.6.0.
- [The log of reads lacked filings](bugs/quoted-values-missing-from-audit.md) of facets, warnings and receipts.

## The changed tests

| Test | Verdict |
| --- | --- |
| `test_console_briefs.py` expects two “Withheld” marks | Stricter |
| Its fixture gives dates in the cluster's date field | Follows from the contract: an untested year is never green |
| The fixture of `test_console_sign_in.py` gives walled filings a court | Stricter |
| `keys.rs` shares its set-up; `walls/reads.rs` finds its line more exactly | As strict |
| `stored_level7.rs` also follows a backup; a follower's script reads the status by another call | As strict |

This look changed `close_dialog` to wait for a step with no dialog, since a step may now have another state.

## Leads

- Only Chromium was used. Other browsers keep pages and history in their own ways.
- The console does not notice when a proxy changes one API key for another. It does for tokens.
- A warning about letter case quotes the other elements of a list too, at level 8.
- Repeating `seals settle ID --public` after it succeeded fails, and may say that the filing has changed.

# A reload lost a draft whose link to findings had been followed

**Found by** a tester, a model, on fb179690.

**How it showed.** Check a draft, follow its link, go to Search, and reload or renew the token. Briefs was empty.

**Cause.** The tab kept no draft that a link holds, although the address no longer had that link.

**Fix.** It keeps every draft, and whether a link has it.

**Test.** `test_a_reload_keeps_a_draft_whose_link_was_followed`, in `test_console_findings.py`.

# The log of reads lacked the filing of `like`, and one that a refusal named

**Found by** a tester, a model, on e40569fe.

**How it showed.** Snippets of a `like` search marked the source filing's words, and a `too_stale` refusal gave a filing's id. No line had either id.

**Cause.** Only hits were logged, and refusals left before the record was made.

**Fix.** A search's event begins with the filing of `like` or `cites`. A refusal for staleness logs the missing filing before it is sent.

**Test.** `walls::reads::every_answer_that_shows_filings_is_in_the_log_before_it_is_sent`.

Facets and warnings were [mended later](quoted-values-missing-from-audit.md).

# A seal over HTTP left other spellings public in silence

**Found by** a tester, a model, on real processes.

**How it showed.** A seal of `24-cv-1138` got 200. Filings with en dashes, capitals or two dockets in one text stayed public, and so did later ones. No answer named them.

**Cause.** Only the clients asked for values in doubt. Rules never did, and letter case was no doubt.

**Fix.** The gateway asks at the end of every seal, and answers 409 `values_in_doubt`. A rule refuses a batch with a put in doubt in the same way, and names the put. `Filter::may_match` defines doubt, letter case included, and a test holds the index to it.

| Other designs | Why not |
| --- | --- |
| Leave the put out, name it, and save the rest | Built, and undone after a tester broke it in four ways. A draft was shown without its redaction, a draft deleted its filing, `--redact` deleted without its put, and `tidemark import` exited with 0 |
| Veil the put | A veil is never withdrawn, and an erasure would take the vectors of a filing that may be public |

**Test.** `a_seal_over_http_fails_for_values_in_doubt_and_its_rule_refuses_such_puts`, `a_value_in_other_letter_case_is_in_doubt`, and Python's `test_a_writer_names_a_put_that_a_rule_may_mean_and_saves_none_of_its_batch`.

**Cost.** While a rule stands, a gateway reads each keyword put's fields twice. A put with an unreadable date or number is tried against every rule with a range on that field. A writer or an import stops at such a put until someone respells it or leaves it out. [A doubt that can be settled](../seals-without-guesses.md#a-doubt) would end that. `tidemark seals import` does not yet name the filings that an imported rule leaves in doubt.

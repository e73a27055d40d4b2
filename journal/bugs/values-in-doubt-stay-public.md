# A seal over HTTP left other spellings public in silence

**Found by** a tester, a model, on real processes.

**How it showed.** A seal of `24-cv-1138` got 200. Filings with en dashes, capitals or two dockets in one text stayed public, and so did later ones. No answer named them.

**Cause.** Only the clients asked for values in doubt. Rules never did, and letter case was no doubt.

**Fix.** The gateway asks at the end of every seal, and answers 409 `values_in_doubt`. A rule holds back a put in doubt, saves the rest of its batch, and names it in `withheld` and `superseded`. `Filter::may_match` defines doubt, letter case included, and a test holds the index to it.

| Other designs | Why not |
| --- | --- |
| Refuse the batch | One filing would stop its fleet |
| Veil the put | A veil is never withdrawn, and an erasure would take the vectors of a filing that may be public |

**Test.** `a_seal_over_http_fails_for_values_in_doubt_and_its_rule_withholds_such_puts`, `a_value_in_other_letter_case_is_in_doubt`, and Python's `test_a_writer_names_a_put_that_a_rule_may_mean_and_delivers_the_rest`.

**Cost.** While a rule stands, a gateway reads each keyword put's fields twice. A put with an unreadable date or number is tried against every rule with a range on that field. A withheld filing counts as missing from the keyword index. To show it, spell the value plainly or lift the rule.

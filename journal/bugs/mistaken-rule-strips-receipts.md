# A mistaken rule took public hits out of receipts for good

## Found by
A tester, a model, on e40569fe.

## How it showed
A rule was lifted and its filings were released whole. An older receipt still withheld each filing that had been edited or patched since.

## Cause
A hit that a later rule matches was shown only while searches showed that very text. Nothing recorded that a release was whole.

## Fix
A whole release saves one more release for each rule that had caught the filing, under a nonce made of that rule's id. It ends no doubt, and every release since 0.6.0 stores and exports it. A receipt passes over the rules that have one. The same filter, made again, has another id.

## Test
`walls::receipts::a_whole_release_answers_its_own_rule_in_receipts_and_no_later_one`, in the tests of a cluster.

## Cost
One more stored fact for each filing and rule. It does not reach a filing that had left the filter before the rule, since that is never withheld and so can't be released.

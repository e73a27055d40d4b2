# A rule that was lifted and released still withheld a later filing

**Found by** a tester, a model, on e40569fe.

**How it showed.** A withheld filing's only revision was deleted. The admin lifted the rule and released it whole, and the next revision was withheld in its name.

**Cause.** `--rule --public --whole` chose from the plain list, which has only filings of which a withheld revision is held.

**Fix.** It chooses from all the rule's open doubts, which `GET /v1/doubts` lists with `rule` and `whole`. That also reaches the drafts of filings that are shown.

**Test.** `deciding::a_whole_release_of_a_rule_ends_what_it_would_withhold_later`.

**What remains.** A shard of 0.6.0 still lists fewer, so during an upgrade the command may have to be run again afterwards.

# A whole release of a rule failed for a filing that an admin had sealed

**Found by** a tester, a model, on ef37fe74.

**How it showed.** After `seals settle ID --sealed`, `seals settle --rule RULE --public --whole` said to settle `key:…` by id, and failed if it had nothing else to release. Through a gateway of 0.6.0, it always failed with ``unknown field `whole` ``.

**Cause.** Its new listing has filings of which nothing is held, and they have no id. An earlier gateway has no such listing.

**Fix.** Those filings are passed over, and a later revision is withheld and listed as usual. With a gateway of 0.6.0, the command releases what that one lists, and warns that it must be run again after the upgrade.

**Test.** `deciding::a_whole_release_of_a_rule_passes_over_a_filing_that_an_admin_has_sealed`. The earlier gateway was tried by a script with both programs, and has no test here.

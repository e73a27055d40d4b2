# A counted name found nothing if a party began with `Corporation`

**Found by** a tester, a model, on e40569fe.

**How it showed.** With `--total`, `Frost v. Corporation Commission` had no hits, though 16 opinions have those very words.

**Cause.** `Corporation` was dropped as a company's ending wherever it stood, and the pattern then allowed no ending after the `v.`

**Fix,** from level 8 on. An ending that begins a party is one of its words. And every name also matches as it was typed, in texts and titles, which only long ones did.

**Test.** `meanings::no_word_of_a_name_matches_by_itself_and_every_name_finds_its_own_words`. Of 6,587 real titles, 6 missed their own words at level 7, and none does now.

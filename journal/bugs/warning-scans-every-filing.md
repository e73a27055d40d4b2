# A warning about a filter visited every filing

**Found by** a tester, a model, on real processes of e40569fe.

**How it showed.** Among 600,000 filings, a search of five dockets cost the shard 0.25 ms, and 13 ms with a sixth that had no filing. At full size such warnings took up to 12 of 48 cores.

**Cause.** For its examples, the warning counted all filings to find the first 16 by id, and for a field with few values it counted those of every filing.

**Fix.** From level 8 on it asks one partition for the fields of its first few eligible filings by key. Each keyword segment keeps its rows' order by key once that is first needed, so this costs the same at any size, and is the same on every replica. The warnings about names and citations look up only the rows that match.

**Test.** `a_sample_has_the_first_eligible_filings_by_key_and_looks_at_few_others`.

**Cost.** 4 bytes a keyword row, and one sort of each segment. The commonest values are now those of 128 filings, so a rare value that differs only by capitals inside a word may go unmentioned. Level 7 still counts.

# A seal between sorted pages dropped unsealed hits under the legal ranking

**Found by** a model that tested 0.4.0, with `record/seal_reshapes_sorted_legal_pages`.

**How it showed.** The cited case was sealed after the first page. Later pages lost the filings with only its parallel citation, and with `collapse` they repeated dockets.
Sealing a named case let in a sixth.

**Cause.** Each page looked the cases up under its own seals, and a sorted cursor kept only the last page's.

**Fix.** Every sorted cursor keeps the first page's seals, and the list's look-ups use them. Counts still use the present ones.

**Test.** `python/tests/test_legal_lists.py`, the two about pages.

**Cost.** A later sorted page under the legal ranking makes its look-ups twice. If they differ, it counts and lists in two rounds.

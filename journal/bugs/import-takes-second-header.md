# Import took a second header in another order for a row

**Found by** the tester, a model, of the clients of 0.5.0.

**How it showed.** In two joined CSV files, the second's ids and dockets changed places, and a seal missed its filings.

**Cause.** A header was known only in the first one's order.

**Fix.** A row with the names of the id's column and of most others is refused.

**Test.** `a_second_header_is_refused_in_any_order`.

**Cost.** None.

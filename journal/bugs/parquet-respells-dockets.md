# Import respelled dockets from Parquet's decimals and small floats

**Found by** the tester, a model, of the clients of 0.5.0.

**How it showed.** 24.1138 in a DECIMAL(38,10) became `24.1138000000`, and 202401136 in 32 bits became 202401140. Seals missed both.

**Cause.** Padding was taken for spelling. A float was read as it prints, and only 64 bits were checked for lost digits.

**Fix.** Both are refused in a docket's column, the decimal until it is given a type. Elsewhere a whole float is exact.

**Test.** `a_docket_whose_spelling_the_column_has_lost_is_refused`.

**Cost.** A decimal docket such as 1.10 needs `--type docket=text`.

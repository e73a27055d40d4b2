# One check took gigabytes of a gateway's memory

**Found by** a model that tested e40569fe, with `edges/check_multiplies_its_quotations`.

**How it showed.** A draft of 1 MB got an answer of 895 MB.

**Cause.** Each quotation was answered under each of up to 17 parallel citations, and nothing counted them.

**Fix.** A draft with over 8,000 such pairs is refused with 413 before any look-up. The script's took 46 MB.

**Test.** `quotations_under_parallel_citations_count_towards_the_limit` in `crates/index/brief/tests/layouts.rs`.

**Cost.** Such a draft must be checked in parts.

# A wrapped quotation's last word joined the next name

**Found by** a model that tested e40569fe, with `counsel/wrapped_quotation_joins_the_name`.

**How it showed.** The citation then counted as quoted, and later short forms went astray.

**Cause.** A line's first word in lower case was taken for the rest of a broken name.

**Fix.** Such a word may have only letters.

**Test.** `no_name_reaches_back_into_a_wrapped_quotation` in `crates/index/brief/tests/layouts.rs`.

**Cost.** None.

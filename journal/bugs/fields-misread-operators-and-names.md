# A field made loose words of operators and names

**Found by** a model that tested 0.4.0.

**How it showed.** `ti(smith and states)` had 496 hits for 2, and `ti("united states") AND Miranda v. Arizona` 423 for 4.

**Cause.** A field's value and the rest of the query were each parsed alone, and then looked like prose.

**Fix.** The value is read with its parentheses, and the rest as one side of an `AND`. The sequencer notes the last commit of 0.4.0, so that its holds keep their reading.

**Test.** `a_fields_parentheses_make_operators_of_words_in_lower_case`, `a_name_or_provision_beside_a_field_is_one_item` and `a_hold_of_0_4_0_keeps_its_reading`.

**Cost.** The sequencer's format is 9. An unclear name or citation beside a field is refused.

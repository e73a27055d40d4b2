# A PDF form was stored blank, or with its old values

**Found by** two testers, both models, on e40569fe.

**How it showed.** A filled field was lost, and one that had been blanked gave up the name that it once held.

**Cause.** Only a field's stored drawing was read, which viewers replace if the file asks them to.

**Fix.** `forms.rs` compares each value with its drawing, and fails the file where a viewer would show something else. The old drawing is never stored. Storing the value was rejected, since a field cuts off what does not fit. A ticked box is `☒`.

**Test.** `a_forms_value_is_stored_only_if_it_is_the_one_that_is_drawn` in import's `pdf_content.rs`.

**Cost.** Such a form must be printed to a new file. So must one that asks to be redrawn and formats its values.

# Import stored more kinds of hidden text

**Found by** earlier testers, all models, and still so on e40569fe.

**How it showed.** A PDF's word under `***`; Word text right of its cell, under a shaded frame, black on navy or 2.5 points high; and what a closed `details` hides. Tables nested thousands deep crashed a debug build's reader.

**Cause.** Each fell outside the rule for its kind. The crash was taken to be a full stack, since each level takes some.

**Fix.** Letters on one baseline that share a place are typed over, however little ink they have. Right indents and frames' places are measured. Navy is dark, and Word's type needs 3 points. A closed `details` refuses its page, and so does XML over 150 levels deep its file.

**Test.** Three that were expected to fail, `black_on_navy_and_tiny_type_are_never_given`, `tables_that_are_nested_too_deep_are_refused` and `what_closed_details_hide_is_refused`.

**Cost.** Pages with a closed `details` need `--keep-hidden`.

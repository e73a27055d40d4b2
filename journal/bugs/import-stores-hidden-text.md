# Import stored text that a style sheet hides

**Found by** an earlier tester of import, a model.

**How it showed.** A name under `display:none` became searchable.

**Cause.** CSS was skipped.

**Fix.** Text that the page's own CSS or `hidden` may hide is refused, unless `--keep-hidden` is given. It may be a failed redaction or a folded note, so it is never dropped. [A later fix](import-misses-ways-to-hide-text.md) covers more ways.

**Test.** `hidden_text_is_stored_only_by_option`.

**Cost.** Markup is tokenized twice, and import depends on `cssparser`.

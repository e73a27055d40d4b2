# Import dropped the values beside a nested text

**Found by** the tester, a model, of the clients of 0.5.0.

**How it showed.** With `--text-column _source.text`, `_source.docket` was lost in silence, and a seal missed the filing.

**Cause.** A column that a text was read from was dropped whole.

**Fix.** Without `--fields`, each such value is refused unless `--ignore` names its path.

**Test.** `values_beside_a_nested_text_are_picked_or_ignored_by_name`.

**Cost.** Such commands need one of the two options.

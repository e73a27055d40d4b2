# A check gave a case's `Id.` to the record

**Found by** a tester, a model.

**How it showed.** After `See also JA 12`, the false quotation in `The Court went on: "…" Id. at 343` counted as the record's, and passed `--strict`.

**Cause.** An `Id.` meant the last authority, whatever its page and its sentence said.

**Fix.** If a case is among the last eight authorities, the page is compared with both. The `Id.` is listed if its page fits the case and is over 20 from the record's. Its quotation is also listed if the sentence speaks of a court other than the one below, unless the page fits only the record.

**Test.** `an_id_that_passes_over_the_record_to_a_case_is_listed` in `layouts.rs`. It was expected to fail before the fix. All 7 of its false drafts passed on a cluster without the fix.

**Cost.** A sound `Id.` that leaps far within the record is listed if it lands on the pages of a case that was just cited.

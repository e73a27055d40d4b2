# An import of seals guessed which puts a seal covered

**Found by** testers, all models, on real processes. Most of the cases were documented limits.

| How it showed | Script in `tests/bugs/fixed` |
| --- | --- |
| An imported veil left the unredacted draft public, if its cluster had a correction or might have had one | `imported_veil_shows_draft`, `uncorrected_veil_not_widened` |
| It hid a correction that came after the export, for good | `import_hides_correction` |
| A hold showed a revision that an imported `--through` seal covered | `hold_outlives_imported_seal` |
| An imported rule left other spellings of its docket public | `imported_rule_passes_doubts` |
| A filing that came before the import of a lift stayed hidden, unnamed | `late_lift_loses_filing` |

**Cause.** A veil goes by stamps, and two histories stamp one put differently. The importer either widened the veil to its whole revision or dropped its stamp, and each is wrong for some filing. Nothing swept for an ended seal,
since its filter is hashed.

**Fix.** An export has the digests of what its cluster shows despite a seal, and a veil has those of its drafts. The importer judges its own rows by them, and any other held row becomes a doubt that the command names.
One pass over all rows' fields sweeps for every imported end, and the log lists those until it is done. Open doubts travel too. A restore ends with the same look at rows that no seal was tested against.

| Option for the sweep | Verdict |
| --- | --- |
| Hash each segment's distinct values | A hashed filter names no field, so every dictionary must be hashed, again for each page |
| The command drives it, with the digests in its memory | An interrupted import, or one over HTTP, would never be finished |
| **Read rows in pages by key, and store the digests as settlements** | Chosen. The same digests then let a backfill's public filings pass |

Three kindred faults went with these. A rule's delete that an audit log names without a sure outcome is now a doubt. A restore's veil covers only the put that the backup had. A lost veil that is imported again is judged as another cluster's.

**What stays.** A receipt that the old cluster gave after its backup is still cleared by a later public match. Audit logs have no doubts that writers' puts raised.

**Test.** `backup::imports` among the process tests, `lost_recoveries` in the simulation, those scripts, `restores_veil_hides_a_return` and `lost_veil_hides_a_correction`.

**Cost.** If there is an ended seal, an export, an import that brings a new one, and a restore each read every filing's fields once. That was not timed. An imported veil keeps one or two settlements.

# A repeated redaction passed although its revision had held the secret in between

**Found by:** A model, by reading the code. A model tester then showed it on real processes.

**How it showed:** Another writer put the old text at the redaction's revision, and then the redacted one. A repeat of `--redact` exited with 0, and a hold still showed the old text.

**Cause:** A repeat compared only what the cluster holds now.

**Fix:** The cache keeps each redaction's stamp. A repeat first sends the content with that stamp, and is refused if it loses.

**Test:** `a_redaction_is_no_repeat_once_another_writer_has_put_its_revision`.

**Cost:** A repeat sends its content twice. To repeat a redaction of 0.4.0, which noted no stamp, takes a higher revision.

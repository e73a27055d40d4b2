# Leads on the seals of 0.6.0

## Sealing a rule passed over corrected drafts

A release ends the rule's doubts and adds one that withholds the earlier revisions. That one named no rule, and the listing had only filings with a withheld row. So `settle --rule RULE --sealed` missed the drafts twice over.
Reading showed three more of the kind: `settle ID --sealed` reported success on such a filing and sealed nothing; a draft between old vectors and a released text was left; and so were those below a revision that a `--through` rule does not reach.

| Option | Result |
| --- | --- |
| Find the rule in the doubts that were released | Backups and seals files carry only their nonces, so it would fail in another cluster |
| List every filing that ever had a draft | The listing would never empty, and it is the admin's list of work |
| Seal through the doubt's own reach | That is every revision for a rule for ever, and so the correction that is still on its way |
| **The remaining doubt names its rule, and a listing by rule says how far to seal** | Chosen. That is the doubt's reach, but no further than the filing's text or the text that was caught. Vectors count only if there is no text, since they may be ahead of a correction |

## The other leads

| Lead | Verdict |
| --- | --- |
| A backup is not refused by the fence | **Half true.** A new backup and a follower that starts both write first, and so were refused. A running follower saved a round before it wrote, and so claimed seals up to a time after one that it lacked. Each round now begins with an empty commit. Giving its reads an era would not have helped, since a round reads only the log and asks no shard |
| A date with invisible characters | **True of the rule's date,** also with other dashes or wide digits. A filing's was withheld already. Values and bounds are now read as they are seen too. A new range with such a bound is refused, since a search would compare it as text |
| `--whole` shows a veiled draft in old receipts | **Right as it is.** It means that every text may be shown, which an unsealing needs. Hiding the draft in receipts would not make it safe for a redaction: its vectors would still be shown, and so would the draft if it were sent again. The fault was that the status and a refusal offered it as a way out. They now warn against it |
| An import carries no release past a rule that both clusters made | **Right as it is.** The clusters share no clock, and making a rule anew is the very way to withhold a released filing again. So the importer's own rule may be the later word. The filing is listed, and the import counts it |
| "Withheld for ever" | The message now says "in every revision", and that an admin can release them |
| An import of audit logs can't miss a whole gateway | **It can after a forced recovery,** when the cluster still lists its gateways. It now fails if one has no log, or is running while all its logged runs are over. That compares no times |

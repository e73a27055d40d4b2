# Under a rule, an overtaken put deleted a confirmed correction

**Found by** a tester, a model, in a record of requests to real processes.

**How it showed.** Revision 2 of a filing, in a sealed docket, travelled in a large batch. Another writer's public revision 3 was confirmed meanwhile. The batch then deleted the filing for ever.

**Cause.** The gateway judged the put by a look-up, and saved the delete later. The sequencer checked only that the rules were the same.

**Fix.** A write whose seals rest on a look-up carries a `Look`: the commit that was read, each filing's version there, and the sweeps that it took to be unfinished. The keyword leader remembers
the puts, veils and deletes of its recent commits. It turns the write away if one of those has passed such a version, if such a sweep has ended, or if it can't tell. The gateway then judges the batch again.
A put that loses overtakes nothing, or a writer that kept sending an old revision would keep its filing public.

| Other designs, judged on paper | Why not |
| --- | --- |
| Veil first, and decide at the veil's commit | A correction that follows the veil is shown, and then deleted |
| Shards apply a delete only if the row is unchanged | It changes stored formats, and the audit log and backups could not tell what a record had deleted |
| Bound the commits between look-up and save | Any gap allows the race, and a lag beyond the bound starves the seal |

**Elsewhere.** These also follow a look-up. They were judged by reading the code.

| What | Verdict |
| --- | --- |
| A sweep's page | [The same bug](paused-sweep-deletes-a-correction.md) |
| A sweep's deletes in the vector indexes | They follow the keyword index's, so they seal nothing more |
| `tidemark seal ID`, and `import --redact` | The caller names the revision, and no look-up decides it |
| A handover, and a restore | They veil the version that they carry, under the rules' version, and only repeat deletes |
| An erasure's deletes, and its removals of text | A delete repeats a seal, which never ends. A removal names one version |
| An erasure's removals of vectors | **Open.** A correction that lands after the listing loses the vectors that it would have used |
| An import's widened veil | **Open.** The look is the export's, so a later correction is hidden |
| A delete in an audit log with no outcome | **Open.** If the gateway died before it heard that the delete was turned away, importing the log makes it |

**Test.** `paused_gateway::old_looks`, in the simulation. `a_paused_put_under_a_rule_deletes_no_later_revision` and the seeded `in_races_of_two_writers_and_a_sweep_…` fail without the leader's check.

**Cost.** About 22 bytes for each keyword put in the message to the leader, and 64 MB there at most. A batch that a rule seals is not joined with others. After an election such a batch is looked up again, once the shards have applied the new leader's first commit.

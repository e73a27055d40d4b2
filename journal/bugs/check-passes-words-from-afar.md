# Brackets could add a word from anywhere in the case

**Found by** a tester, a model.

**How it showed.** `[warrantless] entry is forbidden` passed for `entry is forbidden`, if the case had `warrantless entry` anywhere. So did `within [(90)]` for `within 30 days`, and `search [it] in writing` for `search the car when the driver consents in writing`.

**Cause.** Three rules that were meant to find more true quotations. A phrase from elsewhere says nothing of this sentence, whatever looked like a citation could replace a quotation's last words, and a pronoun could stand for a whole clause.

**Fix.** The first rule is gone. A citation in brackets at an end must complete a name, or end the sentence. A pronoun stands for an article and two words at most.

**Test.** `brackets_may_write_out_a_citation_and_add_no_word_from_afar`. Drafts of each kind passed on a cluster without the fix.

**Cost.** Fewer true quotations are found. [The figures](../true-quotations.md) say how many.

# Plurals

## The problem

`"punitive damage"` found 12 of 64,068 opinions, against 358 with a root. Roots overshoot: `car!` finds `care` and `carrier`.

## Where to add them

Stemming at indexing would change stored words, and so every old hold's scores, and would leave no way to ask for the exact word.
So the query is expanded. Forms are added after its tokens have been read, which keeps them from changing what counts as a citation,
a name or an operator. A word becomes alternatives, and a phrase gets slots, both of which the executors already had.

## How much a form weighs

The first guess was to give every form the frequency of the commonest, and full weight. It landed, and measuring it then showed a
loss on every kind of question. BM25 saturates each term apart, so a noun that an opinion has in both forms counted twice.

These are MRRs of the legal ranking, keywords only, on the questions of [the legal ranking](legal-ranking.md), with 300 of each kind. Each is
uncertain by 0.03 to 0.05, though less as a difference, since the rows share their questions.

| Seed | Typed word | Added forms | First cited | Proposition | Quotation | Short name | Topic |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | No plurals | | .339 | .260 | .849 | .574 | .387 |
| 1 | As the commonest form | The same | .312 | .258 | .814 | .555 | .363 |
| 1 | As the commonest form | Half of that | .332 | .265 | .834 | .564 | .376 |
| 1 | Its own weight | Half of the commonest's | .329 | .269 | .843 | .565 | .370 |
| 1 | Its own weight | A quarter (chosen) | .332 | .262 | .845 | .571 | .375 |
| 2 | No plurals | | .413 | .303 | .859 | .551 | .349 |
| 2 | Its own weight | A quarter | .414 | .300 | .857 | .544 | .346 |

So plurals make a list complete, and do not make its order better. The questions are judges' own words about the case that they
cite, which may favour the exact form.

The weight is set through the frequencies that the gateway sends, by integer square roots, so shards know nothing of it and every machine gets the same bits.
Not tried: adding the forms' counts up as one term, as a root does. That needs a new kind of term in each executor. The CPU that plurals cost was not measured.

# What is left in the dense stage

**Problem.** On real text, over two partitions of 10 million documents, the dense stage took 2.4 ms on Zen 5 and 3.7 on Zen 3, of a budget of 0.9. Recall@100 was 0.983 to 0.992, where 0.95 is promised.

**Method.** The store's `partition` benchmark with `--cluster --bare --dense-only`: 12 million real-text vectors in two partitions, **at rest**, with 1,000 searches. Times are thread CPU of both partitions,
on a Zen 5 virtual machine whose load average was over 400. The variants took turns from search to search within one process, and each got every search.
[The patch](dense-stage-costs.patch), against e7bc0c70, has every variant and measurement.

## The audit has no recall to spare

**Wrong guess.** A partition of two audits a search that follows 64 rows, while the cluster follows 128. Fewer rows stop by chance more often, so we expected the audit to be too harsh.
We ran both on the same 6 million rows and made-up queries. Following 64 among half of the rows is how the audit models following 128 among all.

| Recall at a tolerance of 0.07 | The audit's model | The cluster's rule |
| --- | --- | --- |
| Document | 0.986 | 0.986 |
| Noisy | 0.982 | 0.983 |
| Blend | 0.981 | 0.983 |
| Difference | 0.985 | 0.985 |
| Detail | 0.971 | 0.972 |
| Random | 0.975 | 0.978 |
| Fresh | 0.974 | 0.975 |

The model is about 0.001 too low. That is worth one step of 0.002 in the tolerance, or 1% of the stage by [earlier figures](one-dense-rule.md#tuning). The audit also overlooks rows that sketches hide, which errs the other way.

The spare recall belongs to the workload's queries, which are about as easy as documents. Harder kinds set the tolerance. These are the audit's figures for the whole 12 million:

| Tolerance | Document | Detail | Fresh | Subject, among a quarter of the rows |
| --- | --- | --- | --- | --- |
| **0.07, as chosen** | 0.985 | 0.960 | 0.968 | 0.967 |
| 0.09 | 0.975 | 0.945 | 0.954 | 0.950 |
| 0.12 | 0.963 | 0.911 | 0.914 | 0.917 |

So a tolerance of 0.09 would already break the promise for a query about a document's details. The audit stays as it is.

## Columns

One AVX2 kernel served every processor. It weighed a block's two strips one after the other, and made all its prefetches during the first. The new kernels weigh both strips at once, and spread the prefetches evenly.
All variants gave the same digest. Times are µs, in three rounds.

| | All searches | No filter |
| --- | --- | --- |
| With AVX-512, before | 1,667, 1,923, 1,726 | 1,739, 2,012, 1,822 |
| A column in one register | 1,605, 1,824, 1,652 | 1,639, 1,851, 1,696 |
| **That, and a burst for the blocks' pages** | 1,583, 1,800, 1,646 | 1,606, 1,807, 1,677 |
| The same machine held to AVX2, before | 1,677, 1,960, 1,763 | 1,736, 2,034, 1,822 |
| Both strips at once | 1,645, 1,914, 1,733 | 1,678, 1,952, 1,751 |
| **That, and the burst** | 1,618, 1,889, 1,698 | 1,633, 1,895, 1,712 |

**Wrong guess.** In a real shard on Zen 3, half of the old kernel's samples fell on loads of lines that it had asked for three blocks earlier. We took the processor to be dropping prefetches, and expected a shorter distance to cure that.
A loop over random cells in 1 GiB of huge pages says otherwise. Times are ns for a block of about 40 lines.

| Kernel | Zen 3, two runs | Zen 5, AVX2 | Zen 5, AVX-512 |
| --- | --- | --- | --- |
| Before | 404, 495 | 224 | |
| 12 lines ahead | 378, 462 | 480 | 413 |
| 24 lines ahead | 351, 436 | 329 | 305 |
| **96 lines ahead** | 375, 442 | 172 | 157 |
| 160 lines ahead | 367, 437 | 176 | 158 |

A distance of 24 gains 1 to 6% of the kernel on Zen 3 and doubles its time on Zen 5, so both keep 96. The whole stage was not timed on Zen 3.

## Second lines

Several hot instructions were loads that ran on from a prefetched line into the next. Each search drew each change at random, and ran again with the opposite draws, 24,000 searches in all.
The figures are changes in the whole stage's time, with AVX-512. Those under half a percent are noise, as are those of about one percent in a single kind.

| Also asking for | All | No filter | Courts | Years | Both | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| Both ends of a record | -1.1% | -1.4% | -1.3% | -0.2% | 0.0% | Yes |
| The next line of a keyword row's locator | -0.8% | +0.1% | -1.8% | -2.7% | -0.7% | Yes |
| Every line of a range of second tags | -0.4% | +0.2% | +0.3% | -0.4% | -3.9% | Yes |
| The next line of a dense row's locator | -0.5% | -0.5% | -0.3% | -0.1% | -0.7% | No: applying shares the code, and was not timed |
| Records in bursts | -0.4% | -0.6% | +0.3% | -0.5% | -0.5% | No |
| Keyword rows' locators in bursts | +0.1% | 0.0% | +0.4% | +0.3% | +0.4% | No |
| Documents' entries in bursts | -0.3% | -0.2% | -0.8% | -0.5% | -0.5% | No |
| The end of even a short range of tags | -0.3% | -0.2% | -1.4% | +0.1% | -0.2% | No |
| A switch that did nothing | 0.0% | 0.0% | +0.3% | -0.3% | +0.3% |  |

## The roofline

On Zen 3 a line took 9 to 11 ns in columns and in runs of whole sketches alike, almost whatever the distance. We take that for what one core can draw from memory there. Zen 5 draws a line in 4 ns.
So only reading fewer lines can gain much more, and which lines are read follows from the rule by which holds replay.

The AVX2 test of sketches calls no intrinsic as a function. Copying and clearing memory are 1% of the stage's profile, so a shard's `memmove` and `memset` must mostly come from elsewhere.

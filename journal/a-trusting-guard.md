# A guard that trusts

## The problem

A search noted every block that it read, in case a page had come in from a bad disk meanwhile. Nearly always none had, and the notes were thrown away.
A profile of 0.5.0, with three million real documents in two shards, put the guard at 248 µs a search. Part of that is `getrusage`, which walks all the process's threads, and was called for the gather and again for its hits.

## Why the prototype often never engaged

It took no notes only while *every* open file had been verified *whole* in the present epoch. By its code, four things ended that, and nothing brought it back:

- One page-in anywhere in the process, even of the program's own code, begins an epoch for all files. A file is verified whole again only once jobs have spent enough on its marks.
  Token files are read too sparsely for that, and the [witness](a-trickle-of-page-ins.md) spares jobs the marks of the others. So the wait could last until the file's next scrub.
- A file with one evicted page, however idle, is never whole.
- A scrub opens its file, which counts as another program's use for as long as it reads.
- During a scrub or a sync, the count of page-ins can't be told exactly, and the cruder count is another epoch.

It also had a stall: an overtaken job that was about to share a cache verified every file whole first.

## The options

Only the last was built.

| Option | Why not |
| --- | --- |
| Trust all files or none | As above |
| Cheaper notes, as raw addresses | They still cost a store and cache space for each read, and no longer keep their file open |
| No second run: verify the windows that lost trust | A scrub takes trust from a whole file, and each running job would then verify gigabytes |
| **Trust each 2 MiB window, and run an overtaken job again** | |

A window is trusted if its file is whole or its witness has it, so a stray page-in costs one survey and an evicted window costs only itself. An overtaken job that reaches `verify_reads` is unwound from there,
so it can share nothing. That made one rule stricter: a cache that a search fills from a file must follow `verify_reads`. A forgotten one used to be caught at the job's end, and now the second run might use it unread.
We went through every cache that a gather or fetch fills. One, the draft of a field's index, was within reach before its check, and is now put back after it.

Second runs and surveys are charged, and each job pays off 25 µs. Jobs take notes while over about 0.1 s is owed, so at most one job in 120 runs twice in the long run. Those costs are estimates, and were not tuned.

## Results

Two clusters ran side by side on a Zen 3 without AVX-512, from one program with a switch. Each had a million real documents in two shards on a disk, 150 searches a second, and 300 writes an index.
The machine had four to five times more work than cores and many searches were shed, so we give only shares of the search threads' samples, over 20 s. The build had no LTO, and its searches cost about a third more than a release's.

| Notes and their checks, % | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Trust switched off | 2.3 | The profile was lost | 2.4 |
| **Trusting** | 0.3 | 1.0 | 0.5 |
| Jobs that took notes all the same | None of 13,500 | 32% of 8,000 | 0.3% of 11,000 |

That is about 110 µs a search. `getrusage` took 0.8% on both sides, which both had the hits in the gather's job; that change was not timed apart. Run 2 had no page-in, so the likely cause is a scrub that the
crowded machine drew out. Total CPU for a search varied by more than the gain, and shows nothing. A shard under a trickle of page-ins was not run: the tests only show that a witnessed window stays trusted, and that second runs are bounded.

**A wrong reading.** Our first shares came from `perf report --comms search --sort sym`, and disagreed wildly between runs. It appears to keep or drop a whole symbol by one of its threads. Those above are counted from `perf script`.

**What is left** is the two system calls at a job's end, against a roofline of next to nothing. Making them once for a whole batch of calls would save most of that, but an overtaken job would then have to be queued again.

## How we know that it works

The test that damages every page of every file now also does so while all files are trusted, and in the middle of each request. Smaller tests put a page-in or a foreign write before, between and after a job's reads,
close a file under a job, and evict a witnessed window of a real file.

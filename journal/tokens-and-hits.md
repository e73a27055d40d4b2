# Reranking and fetching

## The problem

Once the keyword and dense stages are cheap, the token stage (0.3 ms over two partitions) and fetching with snippets (0.4 ms) are a quarter of a search's budget.

## The token stage

A partition reranks about 150 documents of about 600 bytes. Each takes four dependent cache misses (the locator, the row's life, its bounds, its content) and
nine more lines. With the misses overlapped, at about 30 ns for each page walk and 5 ns for each line, the roofline is about 0.2 µs a document, or 30 µs.

Three changes, none of which changes a bit of any score:

- A document that both stages found is scored once.
- One line of every document is asked for first, so that the page walks overlap.
- The kernel took two dimensions of one token at a time, in one chain of additions. It takes four dimensions of four tokens, in AVX-512 where there is any.
  Reading the stored bytes directly would save widening them, but needs a shuffle for each step and a kernel for each width. From the widened copy, a broadcast is a plain load.

The store's benchmark, on a virtual machine, with 4 million documents of real text in memory and 2,000 searches of the mix. Three alternations, with equal digests:

| µs a search | Before | After |
| --- | --- | --- |
| Token stage | 140, 149, 147 | 96, 94, 99 |

The three were not timed apart. For plain words, a profile has 17 µs in the kernel, 27 in waiting for the contents, and up to 30 in finding the rows. That is about three times
the roofline. Keeping a row's bounds beside its life would save one miss in four.

## Fetching

Each hit built the query's word table and its list of parts again, and hashed every word of the text. These are made once for all the hits, and a table of first bytes and lengths
spares most words the hash. A hit's eleven dependent misses are taken a step at a time for 16 hits. The hits and snippets of 5,000 searches had the same digests.

| A shard's meter, µs a search, half of them with snippets | Before | After, in two runs |
| --- | --- | --- |
| Plain words | 244 | 154, 147 |
| A pasted paragraph | 335 | 214, 202 |

These are from `tidemark bench kinds` with one partition, so ten hits. They are different builds, not alternated, and the later ones lack the prefetching of ids, fields and texts. What is
left is mostly unpacking the text and splitting it into words, about 4 and 7 µs a hit.

**A trap.** The store's benchmark showed 445 µs before and 185 after, and then 620 for both. Its `fetch` lap also holds the end of the gather, where the damage guard verifies pages, and that
swamps the rest whenever anything has been paged in.

## Left alone

Statistics for plain words take 13 µs, most of it a cache miss for each word. Opening a view takes about 3 µs.

# A guided build gave wrong answers

## How we knew

A profile-guided build of `a9a1fc69` (rustc 1.95.0, LLVM 22.1.2) listed some ids as lacking from all three indexes, for good. On large clusters it also counted a few documents too many, and repeated hits between pages.
A load of 30,000 documents showed it in seconds, with other ids each time: 65 to 230 of them in six runs. Plain builds listed none.

## The cause

It is a fault of LLVM's instruction selection for x86-64, and not of our code or of the profile. `Table::find_or_add` began like this:

```text
mov   rbp, [rsp+0x48]        ; bytes 8..16 of the key
movzx eax, word [rsp+0x48]
mov   bp, ax                 ; meant to be the tag, bytes 8..12, but 12..16 are still in the upper half
imul  rbp, rdx               ; KeyMap::home: u64::from(tag) * slots
shr   rbp, 32
```

The tag was put together from bytes, and reached the back end as two halves. LLVM turns `(x & 0xffff0000) | load16` into a 16-bit move. It also takes every 32-bit `or` to clear the upper half of its register, and so drops the widening
that follows. A 16-bit move clears nothing. The key's home was thus far beyond the map, the search began at slot 0, and it stopped at the first free slot.

That search is only the second look, under the write lock. It matters when another index's thread has added the key since `find_all` missed it, which is why the ids differed between runs and replicas.
The key then got a second entry, and each entry lacked the other's indexes. The insertion and the other searches had the right tag.

- Replacing `mov bp, ax` with `mov ebp, ebp` in a copy of the program gave no missing ids in three runs. The unpatched program, run beside it, gave 124, 65 and 199.
- `llc -O2` of LLVM 22 compiles this, with no profile, to `mov rax, rdi; mov ax, [rsi]; ret`:

```llvm
define i64 @widen(i64 %whole, ptr %low) {
  %half = trunc i64 %whole to i32
  %high = and i32 %half, -65536
  %loaded = load i16, ptr %low
  %wide = zext i16 %loaded to i32
  %both = or i32 %high, %wide
  %result = zext i32 %both to i64
  ret i64 %result
}
```

LLVM knows the 8-bit form as [issue 205291](https://github.com/llvm/llvm-project/issues/205291), which dates it from LLVM 18, and has merged [a fix](https://github.com/llvm/llvm-project/pull/205600). We do not know which Rust first has that.

Our wrong guesses were the key map's wrap-around, a race in our locking, and `Unalign`. The machine code of `place`, `reserve` and `find` was right, since `find_or_add` has its own inlined copy of the search.

## Can a plain build have it?

Yes, in principle. The profile only changed the inlining. The shape is rare because the optimiser usually merges the loads, or does the whole sum in 64 bits: the same function written in Rust compiles correctly.

We searched the disassembly of both builds for a move of 8 or 16 bits into a register that was last written as 64 bits, and is then read as 64 bits.

| Build | 16-bit moves | 8-bit moves |
| --- | --- | --- |
| Guided | 1, the fault | 20 |
| Plain release, from earlier that day | 0 | 19 |

Every 8-bit move in Tidemark's own code was read, and none looked wrong. The register had been cleared on every real path, or only its low bits were used, or the move put one byte into a 64-bit value that is loaded and stored whole.
The search is a heuristic. It does not follow jump tables, and a correct 64-bit merge looks just like the fault, so it cannot be a gate.

## What we chose

| Option | Verdict |
| --- | --- |
| Delete the guided build | No. That would cost a tenth more CPU, and plain builds have the same back end |
| A compiler flag | We found none that turns the pattern off |
| A newer compiler | The real cure. None with the fix was at hand. Take one when the function above compiles correctly |
| Read the tag with one load | Done. A guided build with it has no such 16-bit move, and listed no missing ids in six loads. It does nothing for other places |
| Prove the program that is packaged | Done, for guided and plain builds |

`scripts/prove-build` loads 30,000 documents and requires that no index lacks any. It then runs `tidemark bench` with checked answers, and `tidemark check`. It fails the faulty program and passes the patched copy.
It finds only faults on paths that it runs, and this one only if the indexes' threads do race. No unit test can stand in for it, since the fault is in one build's machine code.

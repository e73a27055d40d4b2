# Import made one word of a struck word and its replacement

**Found by** an earlier tester of import, a model.

**How it showed.** `<del>thirty</del>sixty` became `thirtysixty`.

**Cause.** The two were parted only if the new word had an element too, since `<del>un</del>paid` is one word.

**Fix.** Letters that are struck in part are refused.

**Test.** `letters_that_are_struck_in_part_are_refused`.

**Cost.** Such a file must be mended.

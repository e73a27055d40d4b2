# Cite changed the author's own brackets, stars and inches

**Found by** a tester, a model, on fb179690.

**How it showed.** Cite copied `(a)[1]` as `(a)` and added “(footnote omitted)”. It dropped the Constitution's clause number from `"[1] The Times`, and the page from `2010 WL 3386569, at *3`. It turned `5' 5"` into `5' 5'`. Real opinions have the last three, and 0.6.0 changed the last two.

**Cause.** Anything in the shape of a call, a page mark or a quotation mark was taken for one.

**Fix.** What is in doubt stays. A star goes only if it begins one of the passage's known pages. A call goes if it follows the end of a clause, or if it follows a word and the filing has a note for each use of its label. Double quotation marks stay double in a passage where one follows a number.

**Test.** `test_cite_changes_no_sign_of_the_authors`, in `test_console_findings.py`.

**Cost.** One read of the filing if the passage has such brackets. Of 209 real passages, each beside a call or a mark, 12 keep a call, where 2 did. None keeps a mark, and the check finds as many of them as before.

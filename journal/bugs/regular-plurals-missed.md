# Some regular plurals were missed

**Found by** a model that tested 0.4.0.

**How it showed.** `DUI` missed `DUIs`, `monarch` missed `monarchs`, and `corps` found `Corp.`

**Cause.** The rules gave no plural after `i` or `u`, and one ending after `ch` and `o`.

**Fix.** A second set of rules gives those endings, and lists false pairs and more irregular ones. Commits of 0.4.0 keep the first. The lists were not checked against a vocabulary.

**Test.** Those of `inflection.rs`.

**Cost.** One more term for such a word.

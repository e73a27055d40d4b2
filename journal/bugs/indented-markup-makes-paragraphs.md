# Indented XML got paragraphs within a sentence

**Found by** the tester, a model, of [the fix](markup-joins-more-words.md) that keeps an opinion's blank lines.

**How it showed.** `/p` missed words on the two sides of an `<em>` that stood on lines of its own. `Ma<sup>c</sup>Donald` was parted too.

**Cause.** The line ends before and after the tag were both kept.

**Fix.** Around an inline tag they count as one. The first version joined them around any tag, and a second tester showed that sibling elements then lost their paragraphs.

**Test.** `an_element_on_lines_of_its_own_makes_no_paragraph`.

**Cost.** None.

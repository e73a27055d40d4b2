# Import ended no paragraph at an unknown XML element

**Found by** an earlier tester of import, a model.

**How it showed.** `/p` matched across such elements.

**Cause.** They parted only words.

**Fix.** One is a paragraph unless text stands beside it somewhere, or it holds one word that ends no sentence.

**Test.** `an_unknown_element_is_a_paragraph_unless_text_stands_beside_it`.

**Cost.** XML that wraps every run of a paragraph in unknown elements gets too many paragraphs. Word's elements are known.

# Cite copied a dissent as the Court's words

## Found by
A tester, a model, who used the console of e40569fe in Chromium.

## How it showed
A search for `Miranda v. Arizona` gave Clark's separate opinion, which Cite copied with no page and no warning.

## Cause
Cite finds a snippet's place by a check, which took names inside the snippet for citations. An unknown part was then written as the majority's is.

## Fix
The check gets the words without capitals, full stops, inner marks or brackets, and must find them whole. If a snippet has no one part, its chief paragraph is tried. An unknown page or part is said in a warning and in the copied text.

Of 690 snippets from opinions of 1963-66, a trial of this form of the words had 602 found, against 448 as they were written. Lower case alone gave 481.

## Test
In `test_console_findings.py`, `test_cite_places_a_passage_that_has_names_and_quotations_in_it`, `test_cite_says_when_it_does_not_know_whose_words_they_are`, `test_cite_says_when_it_could_not_look_for_the_page`.

## Cost
Sometimes a second check. An opinion that concurs in part and dissents in part, as Clark's does, has no part, so Cite gives its page and the warning.

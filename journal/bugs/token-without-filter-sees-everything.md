# A token with no filter saw everything

## Found by
A model that read the documents and the journal of e40569fe.

## How it showed
An identity provider that left out the claim `tidemark_filter`, or misspelt it, opened every wall.

## Cause
An absent claim was read as no wall.

## Fix
Such a token gets 401, which names the claim. The filter `{}` stands for no wall.

## Test
`walls::tokens::a_token_searches_behind_its_filter_and_is_never_the_key_of_its_name`, in the tests of a cluster.

## Cost
A provider must now give every token the claim.

# An RSA key with a leading zero verified nothing

## Found by
A tester, a model, on e40569fe.

## How it showed
A provider published its modulus in 257 bytes. The gateway counted the key as usable, and answered every sound token with 401.

## Cause
A key's numbers went to the library as they were written, and it refuses leading zeros and padded base64 only when it verifies.

## Fix
Each number of an RSA, P-256 or Ed25519 key is decoded, checked for its size and written anew. A key that is passed over is logged with the reason.

## Test
`walls::tokens::a_token_searches_behind_its_filter_and_is_never_the_key_of_its_name`, in the tests of a cluster.

## Cost
None.

# A revoked key was answered if its body came slowly

**Found by** a tester, a model, on e40569fe.

**How it showed.** A search sent its headers and then spaces. Its key was revoked, and 40 s later it got a filing that was written after that.

**Cause.** The key was checked only before the body was read.

**Fix.** It is checked again after the body, and the request goes on with that second key. So a changed filter and an expiry bind too.

**Test.** `keys::a_key_that_is_revoked_while_its_body_arrives_gets_no_answer`.

**Cost.** One more hash of the secret and one look-up for each request with a body. It was not timed.

# A put in doubt held up a Python writer's deletes

**Found by** the tester, a model, of the fix that refuses such a put. It was never released.

**How it showed.** After the 409, every call raised and no delete was sent, so other filings stayed public.

**Cause.** The writer sent its deletes alone only after a 429 or 503.

**Fix.** The refusal is gone. Such a put is saved and withheld, and the writer raises `Withheld` once it has saved the rest.

**Test.** `test_a_put_in_doubt_holds_up_no_delete`.

**Cost.** None.

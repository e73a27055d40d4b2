# Nobody could sign out of the console once her key had expired

**Found by** a tester, a model, on fb179690.

**How it showed.** A 401 hid **Sign out**, so the draft and the searches stayed for whoever came next to the screen. Tokens last only minutes.

**Cause.** The button was inside “Signed in as”, which shows only while the gateway takes the key.

**Fix.** It shows whenever the tab has a key.

**Test.** `test_a_person_whose_key_has_expired_can_sign_out`, in `test_console_sign_in.py`.

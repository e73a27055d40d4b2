# A backup passed over a container's credentials

**Found by** a tester, a model, against a mock.

**How it showed.** With a container's address for credentials and no token file, requests were signed with the machine's role.

**Cause.** The check of the settings took each variable for a whole source, though three sources need two.

**Fix.** The first source that has any variable must have all, and the error names the missing one.

**Test.** `half_of_a_source_of_credentials_is_refused_and_not_passed_over`, which builds no client.

**Cost.** None.

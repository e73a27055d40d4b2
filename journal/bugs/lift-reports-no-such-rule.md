# `seals lift` said that there was no such rule, after lifting it

**Found by** a cluster test that failed on an overloaded machine. It was first put down to the load.

**How it showed.** The command exited 1 with "no seal rule has this id", and the rule was gone.

**Cause.** The first attempt lifted the rule, and its answer came too late. The client waited that attempt out and sent a second, whose 404 it reported.

**Fix.** The client lists the rules first. If the rule stood then, a 404 means that it has been lifted since. The command that removes a writer already took a 404 for success.

**Test.** `a_lift_whose_answer_is_lost_is_reported_as_done`, through a proxy that loses the first answer. It fails with the 404 without the fix.

**Cost.** One more request for each lift.

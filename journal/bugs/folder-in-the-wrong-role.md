# A folder without its `membership` was accepted in another role

**Found by** an independent test of damaged files, as a lead.

**How it showed.** Both copies were deleted from a log node's folder and a shard's, and the folders were swapped. Each node filled the other's folder and tied it to its own role.
When the folders were put back, both nodes exited and advised an empty folder. No file of the first role was lost, but each folder kept filings where its node never looks, and so never erases.

**Cause.** Only `membership` named the role, and a folder without it counted as new.

**Fix.** Without a sound copy, a node refuses a folder that has another role's `raft` or `store` and not its own. It writes nothing there. A folder that already has both opens as before.

**Test.** The map's `a_folder_without_its_membership_is_refused_in_another_role_than_its_data_has`, which fails without the fix. On real processes, the swapped nodes now exit, and start once the folders are put back.

**Cost.** Two listings at a node's first start.

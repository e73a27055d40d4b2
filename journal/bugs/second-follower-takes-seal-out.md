# A held-up follower took a seal out of a backup

**Found by** a tester, a model, on e40569fe.

**How it showed.** One follower's link to S3 was down while another saved a seal. When the link returned, the seal was gone.

**Cause.** Each attempt read the ETag anew, so the condition named the other run's version. In a folder there was no condition.

**Fix.** A follower replaces the seals file only if that still has the bytes which it went on from. S3's condition, or a lock in a folder, makes that one step. Otherwise it begins the round again from the other's file.

**Test.** `a_follower_that_is_held_up_takes_no_seal_of_another_out`, and `of_several_writers_that_went_on_from_one_file_in_a_folder_only_one_replaces_it`.

**Cost.** One more read a round. A folder's file system must support locks. A follower that loses every race for its whole `--timeout` fails.

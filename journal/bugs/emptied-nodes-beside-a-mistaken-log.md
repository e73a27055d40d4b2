# Emptied nodes are stuck beside a recovery that was forced by mistake

**Found by** a tester, a model, on 506b0334. It is open, and no fix was tried.

**How it shows.** The true log stops once it meets the forced one. A shard that is emptied then follows the forced log, and stays `catching_up` after that is removed. A true voter that is emptied can't refill, and its log stays down. Answers stayed right.

**Test.** None.

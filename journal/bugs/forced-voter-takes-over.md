# A recovery that was forced by mistake on a true voter took the cluster over

**Found by** a model that read the fixes for [a former voter](rival-recovery-takes-over.md). The simulation then showed it.

**How it showed.** One of three voters was forced while the other two worked out of its sight. When the cut healed, the running gateway went over at once, and the cluster closed.
A true voter that restarted set its log aside. Seals that the two had confirmed were lost.

**Cause.** A later era always won. Barriers took its answers, replicas gave up their logs on hearing of it, and its leader took every node that had had it for a voter.

**Fix.** A node follows one era, which only an answered heartbeat moves. Its barriers and its polls for records pass over later ones, and its replicas keep their logs.
While a log node that was left out is unaccounted for, the forced log's leader answers a gateway only on an operator's word. The same goes for a shard or log node that knew the old log to work after the recovery.

At first, shards and log nodes were judged by wall clocks alone. With the forced node's ahead they followed, and then so did the gateways.
Now they also wait until a gateway follows, which takes an operator's word and no clock. After that the clocks still decided, until [the fence](../the-fence.md) replaced all of this. The last test in `one_log::mistakes` showed it.
Waiting for all gateways was tried. A tester showed that one dead gateway then kept out a shard with the last record of a delete, while another gateway showed the filing (`tests/bugs/fixed/late_witness_waits_beside_dead_gateway.py`).

**Test.** `one_log::mistakes` in the simulation.

**Cost.** A recovery waits until the running gateways follow it. It wins some time back by restarting the indexes, and asking silent log nodes for batches, all at once.
A gateway that was paused or cut off meanwhile waits for `admin forget` or `admin adopt`, and so does any shard or log node that returns while no gateway follows. While a voter is down, each shard writes a small file every 2 s.

**What failed.** Asking the operator's word for every shard and log node needs no clocks. But no late shard or stopped voter then returned by itself after a rightful recovery, as the runbooks say that they do. Some thirty simulated tests showed that.

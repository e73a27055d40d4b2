# Sharing 64 cores among the roles

## The questions

One 8-core shard with half of the corpus answered about 1,100 real searches a second, which stands for 3,300 on six. One machine of 32 cores cannot hold three copies, so it leaves these open:

1. What rate do 64 cores hold, with keys, TLS, three log nodes and a real network, and where does their CPU go?
2. Gateways and log nodes leave half of their 16 cores idle. Does a fourth pair of shards beside them add its share, or do they then stall?
3. How soon is p99 back after a shard, a gateway or a log leader is killed at that rate?

The smallest cluster that answers them is eight machines of 8 cores, and two more for the load.

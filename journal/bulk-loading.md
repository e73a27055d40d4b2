# What bounds a bulk load

**Problem.** One loader took 492 s for 20 million real documents on virtual machines, and no machine's CPU was near full. The same
client was several times quicker over loopback.

**How we found it.** Three four-core virtual machines: a loader, a log node with a gateway, and one shard.

| Suspect | What we saw |
| --- | --- |
| A queue in the gateway | No. A write took 300 ms there, but preparing, queueing, storing and ordering added up to 45. The rest was its body arriving. |
| HTTP/2's flow control | No. The loader's sockets held 2-4 MB that the kernel had not sent. |
| **TCP's own window** | Yes. Each of the two connections had about 20 segments in flight, lost 1-3% of them, and saw round trips of 10-26 ms where the least was 0.9. Bare TCP carried 164 MB/s on one connection, 282 on eight, and 406 to two machines. |

**Options.** Two million real documents, in thousands a second. Each figure is one run; the first and fourth rows alternated.

| Option | Rate | Verdict |
| --- | --- | --- |
| Before | 45, 42, 32 | |
| Tokens as bytes with scales | 43, and 57 for one million | Kept. Floats in base64 were over half of a document's 4.2 kB, and the index rounds them anyway. |
| That, over HTTP/1.1 with a connection for each request | 60, for 1.5 million | It showed that the number of connections matters. Not the default: it sends a slow gateway a storm of handshakes. |
| **That, with up to eight more HTTP/2 connections for large bodies** | 63, 66, 66 | Chosen. The loader's and the shard's cores are then full. The later runs include the [cheaper writes](cost-of-a-write.md). |
| Compressing bodies | | Not built. Vectors hardly compress, and both ends would pay. |

On 64 cores the whole load then took **171 s**, in one run.

**Wrong guess.** That the link's bytes a second were the limit. Halving the bytes alone changed little that we could measure: the
connections then carried 130 MB/s where they had carried 190, and their queues stayed full.

The Python client sends the smaller tokens too. Its connections were left as they are.

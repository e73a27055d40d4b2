# Postcard, not tagged fields

**Problem.** Nodes exchange dozens of kinds of message, many of them on every search. A rolling upgrade needs old and
new nodes to understand each other, or to say clearly that they don't.

| Option | For | Against |
| --- | --- | --- |
| gRPC (`tonic`) | Deadlines and cancellation come with it | A prototype measured 11-27 µs a call on each side, against 0.9-7 for plain frames |
| Frames with protobuf (`prost`) | A field can be added without a new version | A second set of types and conversions for every enum, newtype and Raft message; a missing field reads as zero |
| Frames with postcard | The types that the code uses are the messages, and the same encoding serves Raft's log and the state files | Any change of shape breaks the message |

We chose postcard, without timing it against protobuf: the reason is correctness and size of code. A field that
silently reads as zero is a hazard here, since a zero seal commit means "nothing is sealed". With postcard a change
takes a new method number or a new protocol version, and a mismatch is an error that names both versions. The price is
that an upgrade which changes a message must serve both methods for one release.

**Copies.** A message is measured, then encoded once into its frame, and a large frame is written from there. On
arrival it is read into one allocation and copied once more as it is decoded. Slicing payloads out of the frame
would save that copy but needs state hidden from serde; a prototype measured about 3 ms a megabyte for the network
itself, many times a copy's cost.

**The cluster id.** The first design compared cluster ids in the handshake. But log nodes connect before `init` has given
them one, and those connections would never have been checked. Closing them on joining would fail calls during `init`.
So each frame carries 32 bits of the id.

**Liveness.** A ping would queue behind a 100 MiB batch on its way to the server, and time out on a healthy link.
Instead the server speaks unasked while it is receiving or working, which also saves the ping.

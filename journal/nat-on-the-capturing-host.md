# A NAT on the capturing host

## The problem

One tap saw each packet with a container's address and then with the host's ([the bug](bugs/fixed/nat-on-the-capturing-host.md)). The two were packets of two flows, and the first never arrived.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Read the cooked header's direction | A switch's mirror of both sides of a NAT has none |
| Excuse the first in the matcher | `sent` stays doubled, and a real loss counts twice |
| Keep the outer name | It comes second on the way out, when the first may be in a sealed batch |
| Give the second sighting the first one's flow, in the sampler | Chosen. All later code sees an ordinary doubled tap, witnesses included. |

## What tells a copy

The digest without its flow's mark is equal, and the TTL is lower by one. Two hosts at different distances may send the same heartbeat, so a packet with no IP ID must also follow within 1 ms, or be of a pair of names that once did.

A direct-mapped table would be cheaper than the two hash maps. But each collision would be a false loss, about one in 1,000 at 50,000 samples a second.

## What it cost

The sampler takes 55 million more instructions on `bench/counts/busy.toml`, or 4.6%. Outbound, the flow has its private name in every segment, and is paired across the NAT as an edge's is.

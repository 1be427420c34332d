# K20: false loss for a quiet host behind a public NAT, whose server is public too

State: fixed.

The project's own mixes found it.

**Cause.** A server that heard from outside at all times, and from the lane, was taken to say nothing of a lone missing packet.

**Fix.** It says nothing only if the sender is seen to get through as well. See [rows-9](rows-9.md).

**Cost.** A packet to a public server, from a host of which nothing else is sampled, is now unknown when it is really lost: both give the same reports.

**Left.** A NAT for just one service of a host, with a public server that others on the lane reach directly, can still give a lone false loss.

**Test.** `Rewriting.APublicServersQuietClientsLosePacketsOnlyIfTheyAreSeenToGetThrough`. It replaces a test that demanded the false loss.

**Since 0.6.0.** A trace now tells each such packet apart, which ends both the cost and what was left. See [cover](../../cover.md).
The test is `Rewritten.OneServiceOfAHostIsNotLostThoughTheHostAndTheServerBothGetThrough`.

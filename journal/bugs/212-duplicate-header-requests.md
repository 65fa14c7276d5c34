# 212: the node's own header duplicates fill its link

**Found by** the model tester of header sync, with 49 honest peers on real processes. At 1.5 Mbit/s the first commit took 47 s. With one
liar, a lighter fork was committed at the hold's deadline, on the native protocol at 10 Mbit/s and on Bitcoin's at 100 Mbit/s.

**Cause.** A native peer duplicated the linked segment after a fixed wait of 0.2 or 1.5 s, with no limit. The copies kept every reply
slower than that wait. Bitcoin peers shared requests only on the leading chain, so each sent its own copy of any other branch.

**Fix.** A native peer joins only if its chain grows at less than two thirds of its own measured rate (`headers/pace.rs`). Copies lower
that rate too, so they end by themselves. A peer whose last reply was first keeps the fixed wait, and waiting peers are measured
together every 5 s, so liars cannot set the pace. Slow peers get lookahead segments only as the link carries them. Bitcoin peers
share one front for each branch.

**Attempts.** The first version sized duplicates by round trips, which a full link inflates: the first commit took 19.6 and 23.8 s in
the simulator, for 6,000 and 60,000 blocks. Duplicates of half a second gave 15.2 and 17.9 s. Starting native requests at the tip of
the peer's branch made an existing test miss its fault, so they start at the highest pin with the same next skeleton entry. A fixed
limit on copies was not built, because liars could occupy it.

**Cost.** Each peer still sends a first reply, of 16 kB or one Bitcoin batch. `one_honest_peer.toml` and `cheap_header_flood.toml`
changed by less than 0.2% in the simulator.

**Tests.** `many_honest_peers_reach_the_first_checkpoint_on_a_slow_link`, `many_honest_peers_send_a_competing_branch_about_once`.
`liars_that_trickle_the_honest_segments_do_not_displace_the_honest_peer` guards what the fixed wait was for.

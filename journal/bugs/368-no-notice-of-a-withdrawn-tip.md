# 368: `subscribe_reorgs` was silent when the quorum withdrew its tip

**Found by** a model tester, as a lead, and reproduced by its fixer through the library's public interface.

**Symptom.** The quorum tip of an embedded follower fell from 20 to 15, and `read_header` refused the blocks above. No notice told the subscriber to discard them.

**Cause.** Notices came only from changes of the main log. The HTTP stream compared the heights of its tips by itself.

**Fix.** The driver sends a notice with every status whose tip is lower than the last one's, unless a reorg's notice covers it.

**Cost.** The HTTP stream now also reports a withdrawal that is undone within the 20 ms in which it merges tips.

**Test.** `withdrawal_of_the_quorum_tip_sends_a_reorg_notice`.

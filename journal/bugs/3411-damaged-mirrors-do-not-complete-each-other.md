# 3411: two damaged mirrors did not complete each other

- **Found by** the model tester of the operator's tools.
- **Symptom.** Mirrors that each lacked one of two adjacent packs, or had nearby corrupt bodies or headers, stopped a restore for good.
- **Cause.** A request that spanned both defects failed whole at each mirror, and was repeated unchanged. A mirror also could not start a reply above its own damaged header, or answer at all below a skeleton entry that it could not read.
- **Fix.** The coordinator halves a run whenever a mirror fails it, whatever the cause. A reply of headers ends before a broken link or an unreadable pack. The first entry of a locator also matches by its child's link. A mirror with an empty skeleton is asked for headers up to the next entry.
- **Wrong guess.** At first, a reply kept its first header even if the link to it was broken, since proof of work would reject a corrupt one. On regtest half of them pass, and 1 of 25 restores from randomly damaged mirrors stayed on such a fork. The next link now tells which header is corrupt. The last header of a reply has none, which failed 3 more, so its proof of work is checked too.
- **Result.** 171 of 172 restores from two mirrors with four nearby flipped bits, native and Bitcoin, reached the last block. In the other, each mirror had a corrupt offset of the same body; it exited with 1 and named that height.
- **Test.** `mirrors_with_adjacent_corrupt_bodies_complete_each_other`, `mirrors_with_adjacent_corrupt_headers_complete_each_other` and `mirrors_that_lack_adjacent_packs_complete_each_other`.
- **The last header of a reply.** If that is corrupt and has valid work, which cheap work allows, the node accepts it. If the other mirror had its parent corrupt, the restore stayed there. The second entry of a locator now matches by its child's link too, so that mirror replaces it. `mirror_with_a_corrupt_parent_replaces_a_corrupt_header_that_has_valid_work` lists the mirrors in turn, which fixes the order of the replies.
- **Open.** If each mirror has a corrupt offset of one body, neither can locate it. The restore exits with 1 and names the height. Expected failure: `mirrors_with_the_same_damaged_offset_supply_its_intact_bodies`.
- **Cost.** Each halving takes a failed request, and after a corrupt body a reconnect. Headers that follow the tree are hashed twice; whole segments are not.

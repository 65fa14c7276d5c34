# A cold fleet dissolved after 20 s of long bodies

**Found by** `body_that_takes_the_link_ten_seconds_keeps_the_progress_promise` on other seeds: one in six had a gap of 30 s.

**Cause.** A member counted as downloading only if it had been over 16 blocks from its tip, or had claimed no header in the last 20 s. It follows the tip with others only once it has caught up.
In between, each node asked the sources by itself. On any chain, a member also stopped counting after 20 s in which it announced only pieces.

**Fix.** A member without any body is far from its tip too, and an announcement of pieces counts. Six of six seeds now have gaps of at most 25 s.

**Tests.** The one above, which passed on its own seed without the fix, and `member_that_leaves_the_next_block_to_its_site_reports_no_stall`.

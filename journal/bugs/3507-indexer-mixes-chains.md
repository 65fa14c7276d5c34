# 3507, 3910: `indexer.py` mixed two chains, and exited behind a proxy

- **Found by** the model testers of clients (3507) and of operators' situations (3910).
- **Symptom.** After a rewind it appended the new chain to 15 abandoned rows (3507). It exited on a proxy's 504 while its node was paused (3910).
- **Cause.** It resumed by height alone, and repeated only after 503.
- **Fix.** It checks that each header names the last indexed block, and otherwise exits with the remedy. A parameter `parent` of the stream was rejected: the client has the headers, and its check also works with older nodes. It repeats after 408, 429 and every 5xx but 505.
- **Test.** `indexer_appends_no_block_of_another_chain` and `indexer_repeats_a_request_after_the_errors_of_a_proxy`.
- **Cost.** The abandoned rows stay until the operator deletes them, and the check fails only once the node has the next height.

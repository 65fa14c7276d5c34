# 106: the guide's export erased the node's anchor

**Found by:** the model tester of the operator's tools.

**Symptom:** `chainsync anchor export > anchor.toml` left an empty file, and the node no longer started.

**Cause:** The guide used one name for the input and the output. The shell empties the file before the command loads it.

**Fix:** `anchor export --output FILE` creates a new file and refuses an existing one. The guide uses it.

**Attempts and limits:** Two designs were rejected. An atomic replacement would drop checkpoints above the committed height.
Exporting despite an empty `anchor_file` would silently drop its signers. So a redirection onto the own anchor still destroys
it, as it does any file, and the original script, which types that redirection, still fails.

**Test:** `documented_export_writes_a_new_file_and_never_replaces_the_nodes_anchor`, which runs the line of the guide.

# 3412: the guide's `rclone` update published the manifest first

**Found by** the model tester of the operator's tools. After an interruption, the site's manifest named a missing pack.

**Cause.** The guide said "the same exclusion", and `./manifest.json` matches nothing for `rclone`.

**Fix.** The guide has the whole command, and `&&` publishes the manifest only after a complete copy.

**Tests.** `documented_commands_back_up_restore_and_seed_a_site` runs every block of the guide, and a failed update.

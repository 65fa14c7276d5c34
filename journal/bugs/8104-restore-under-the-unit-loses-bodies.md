# 8104: the documented restore still lost bodies under the systemd unit

**Found by** the model tester of the fixes to the store and the commands, on real processes.

**Symptom.** As in [7202](7202-restore-writes-into-the-old-data-directory.md), if only the service's variable named the data directory whose `segments` the config listed.

**Cause.** The guide restored into another directory and moved that. No rule can recognize every spelling of the old directory in `segment_directories`.

**Fix.** The guide moves the old files aside, and restores in place with the service's variables. Nothing is moved afterward.
Refusing a new directory named `segments` was rejected, since that is an ordinary name on another disk.

**Test.** `documented_restore_keeps_the_bodies_in_the_data_directory_of_the_service`.

**Cost.** A script from an earlier guide must drop `CHAINSYNC_DATA_DIRECTORY=restored`, or it keeps this fault.

# 3112: bodies filled the data disk although another was empty

**Found by** the model tester of the store, on real processes.

**Symptom.** An archive stalled with 0 MiB on the disk of `data_directory`, and 60 GB on the other.

**Cause.** That disk had the same 16 MiB reserve as any, but also every file that cannot go elsewhere.

**Fix.** It keeps 1 GiB while another has space, and gives away segments below 0.5 GiB.

**Test.** `full_data_disk_gives_its_segments_to_another_with_a_power_cut_at_any_mutation`.

**Cost.** Moved bodies are written twice. Only `segments/` is emptied, not another listed directory on that disk.

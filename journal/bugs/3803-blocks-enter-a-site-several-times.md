# 3803: on lossy links with many outside peers, each block entered a site up to four times

**Found by** the model tester of the fleet's full size, on 300 machines.

**Cause.** Each importer, trial and fallback probed every source with a stripe that another member imported. A fallback also started whenever loss kept a node below
70% of an overestimated link, and its own transfers then kept the members from ending it.

**Fix.** Probes stop once the working sources suffice. A fallback needs a site that lacks blocks, or members that deliver next to nothing. [The journal](../fleet-copies.md) has each part.

**Tests.** `many_outside_peers_send_each_site_about_one_copy`, `many_slow_outside_peers_are_left_to_the_importers`. The simulator has no packet loss, so the rules for it were measured only on processes.

**Cost.** An importer uses random sources that suffice, not the fastest of all.

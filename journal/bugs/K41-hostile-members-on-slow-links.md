# K41: members with a stolen fleet key stretch commit gaps on slow links

**Open. Found by** the simulator, in an [earlier release](../fleet-membership.md#what-remains). It was not measured again.

**Symptom.** With links of a few Mbit/s and one barely adequate honest peer, 7 of 111 random workloads had a gap of over 30 s. Such a member can also download without uploading.

**Cause.** Members that trickle pieces of the head run keep it, and a wait for headers does not count toward its deadline.

**Failed attempt.** Requiring a pace of 10% in 5 s overloaded honest fleets with bodies of the maximum size.

**Test.** None for members. [508](508-slow-link.md) has the expected failures for other liars on slow links.

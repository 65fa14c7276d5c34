# 5601: under one host name, one liar of three is a majority

**Found by** the tester of the hold. Two honest peers of three started 6 s late, and the node committed the third's lighter fork after 4.1 s. Either one name had all three addresses,
or the liar's name also resolved to the honest ones.

**Cause.** `collect_votes` left out each address that had not answered since the start, so absence counted as evidence. It also grouped addresses by their one origin in the address book, which the last name overwrites.

**Fix.** The votes are built from the listed items. An absent address confirms nothing, and only items with equal addresses share a vote.
An exception for an unreachable address family was rejected: a missing route can be a short outage too.

**Test.** `majority::name_does_not_hide_absent_addresses`.

**Cost.** A name of which half of the addresses are unreachable confirms nothing early. That includes a name with one IPv4 and one IPv6 address, of which one works. If that loses the majority, the first commit takes 24 s.

# 5206: `init` with IPv6 members wrote a listener for IPv4 only

**Found by** the model tester of the operator's tools.

**Symptom.** No member could reach another.

**Cause.** The listen address was always `0.0.0.0`.

**Fix.** It is `[::]` if a listed member has an IPv6 address.

**Test.** `init_listens_on_ipv6_if_a_member_does`.

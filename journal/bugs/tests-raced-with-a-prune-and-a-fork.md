# Three tests raced with a commit or with another test's child

**Found by** the tests under load, once each for the first two. The third has the second's cause, and was not seen to fail.

| Test | Cause | Fix |
| --- | --- | --- |
| `pruned_body_gets_404_although_a_cache_has_it` | The status gives up a body before the commit that prunes it, so the body may still be served | It waits for the 404. It still fails without the fix of 3518 |
| `payment_that_only_zmq_reports_is_logged_also_after_a_restart_of_the_publisher` | It bound an address right after closing its listener. A child that another test is starting has every descriptor until its exec | It waits until the address is free |
| `embedded_sidecar_has_closed_its_endpoint_when_it_has_ended` | The same, but the immediate bind is its assertion | It runs in a process of its own |

**Cost.** None.

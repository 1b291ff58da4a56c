# A lost IPv6 route failed a challenge

**Found by** an independent test of the public interfaces (model-labelled). A site had both records and listened only on IPv6. While the frontend
had no IPv6 route for 4 s, its challenge became invalid with "connection refused".

**Cause.** The problem of the IPv4 attempt replaced the local failure of the IPv6 attempt.

**Fix.** The local failure prevails once the process has opened an IPv6 connection. Without that condition, a CA that has no IPv6 would never
report the IPv4 problem of such a site.

**Limit.** An outage before the process's first IPv6 connection looks like a machine without IPv6.

**Cost.** After IPv6 is removed from a machine, challenges of sites with both records and no IPv4 service stay open until its node restarts.

**Test.** `TestLostIPv6RouteIsALocalFailureIfIPv4FailsToo`.

**Later.** [Retries](../../validation-retries.md) replaced these rules and their tests, and closed what is open here.

# The timeout of a write failed a healthy site

**Found by** `TestLongOutageOfTheUplinkOrResolverFailsNoHealthySite`, which failed in about one run of five. An outage ended 1 to 3 s before a check's deadline, and a tls-alpn-01 site that takes 2 s got
"TLS handshake: timeout".

**Cause.** A connection recorded only the errors of its reads. If the site's response arrived at the deadline, the client's next write failed at once. The attempt then counted as definite, so the check
returned its problem without consulting the faults that it had seen. The order of two timers at one instant decided the test's result. On a real network the window is the time to process the response, or a pause.
The requests of http-01 had the same flaw. Lookups, and so CAA, write on no such connection, and perspectives run the same code.

**Wrong guess.** `findLocalFailure` and the second connection of `startTLS` were suspected, but played no part.

**A related bug.** A site closes a connection whose request a pause of the CA has delayed, and that was a definite failure too. On real processes, a pause of 3 s during the handshake after a redirect
made an order invalid with "broken pipe". The site's request timeout was 2 s.

**Fix.** Writes record their errors. An attempt that has connected and fails after a pause is repeated. The same script then gets a valid order.

**Cost.** A wrong response that coincides with a pause is fetched again.

**Tests.** `TestTimeoutOfAWriteFailsNoSite`, `TestConnectionThatASiteClosesDuringAPauseFailsNoSite`.

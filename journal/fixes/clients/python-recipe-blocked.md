# An idle connection stopped the Python recipe's server

**Found by** an independent test of the clients (model-labelled).

**Cause.** A wrapped listener makes each handshake in `accept`, on the main thread and without a timeout.

**Fix.** `do_handshake_on_connect=False` leaves it to the connection's thread. It costs nothing.

**Test.** `TestServerRecipes/Python`.

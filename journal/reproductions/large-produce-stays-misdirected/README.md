# A broker keeps a misdirected connection whose Produce requests are large

A client reaches the wrong broker, as after a reuse of an IP address. That broker must close the connection, so that the client resolves the name again.

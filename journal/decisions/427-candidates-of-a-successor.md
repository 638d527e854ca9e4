# 427. The successor of a client without members

A client has no members if its endpoint is a proxy, or another name of the nodes. The first kind may reach no node directly, and the second must follow by itself. A client cannot tell which it is.

| Option | Result |
|---|---|
| Take the successor's addresses, as 0.3.0 does | Behind a firewall, every later command fails |
| Always keep the endpoints | A client with another name of the old nodes never follows |
| Try the configured endpoints earlier whenever members are silent | Every process would first wait for unreachable nodes |
| **Keep the endpoints, and try the addresses after them until either has answered** | Chosen |

The addresses are saved as `candidate_addresses`. A client of 0.3.0 ignores that field, and stays with its endpoints.

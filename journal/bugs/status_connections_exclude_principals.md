# A principal without rights could take every connection

Case: `status_connections_exclude_principals`. Found by a model tester.

**How it showed.** Keep-alive connections for `/v1/status` filled the node, and the admin's were closed.

**Cause.** Authorization returned early for local operations, before it named the connection's owner. Also, only a principal with over half of the connections lost any, so two could exclude a third.

**Fix.** Every authenticated request names its owner. At the limit, the principal with the most connections loses its newest. Unless one principal has over half, unauthenticated connections take only a sixteenth in this way.

**Test.** `httpapi/TestStatusConnectionsOfTwoPrincipalsDoNotExcludeAThird`, with the mutation `admission/status-has-no-owner`.

**Cost.** At the limit, a principal with under half of the connections can lose one during a request.

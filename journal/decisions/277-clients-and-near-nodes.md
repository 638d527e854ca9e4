# 277. Clients and near nodes

## Problem

A client had one preferred endpoint, and a random order of the others. When its node failed, three of four clients moved to another site although their own had a second node.
Each such request costs a further round trip, and 1,080 bytes on the link instead of 620. A client also tested a silent node with a real call every 6 to 7 s, and that call waited for its hedge.

## Options

| Option | Why not, or why |
|---|---|
| A list of near endpoints in the options | It needs no probes, but every terminal needs its own configuration. The Java and TypeScript clients have this already, in the order of their list |
| The nodes tell their sites | A node does not know where the client is |
| The time of the TCP handshake | It is free, but a proxy answers it without reaching the node |
| The shortest of up to three `/healthz` exchanges | It costs one handshake for each endpoint every ten minutes. Chosen for Go and Python |

Endpoints are ranked in classes and not by their round trips, because all clients of one site would otherwise gather on its fastest node.

## The hedge

A hedge to another site would survive the loss of the client's own. But an election makes all clients hedge at once, and 4,000 requests are 4 MB on links that the election needs.
The hedge therefore stays near, and the third attempt follows after three hedge delays instead of 20 if a farther node is known.

## The reserve of connections

A node has no reserve that it could keep for a failover: it cannot tell a new terminal from a displaced one. Its limit follows the open-file limit and the memory budget, and the manual suggested a limit of 20,000 files,
which leaves 10,000 connections. It now suggests the 65,536 of the systemd unit, and an alert fires when the other nodes could not hold the connections of the largest.

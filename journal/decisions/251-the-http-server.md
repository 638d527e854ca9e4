# 251. An HTTP server without a library

## Problem

In the full-size profile, a request cost 85 µs outside the replica, and the profile was flat. About 17 µs were in fasthttp and in the calls that adapted it: its generic
header tables, its URI parser, about twenty lookups by name, and deadlines through four wrappers. Four bugs had come from its behaviour, and the workarounds took about 400 lines, including
a counter of header lines below TLS and an admission resource for the memory that it allocates per field.

## Decision

Package `http1` reads requests and writes responses. It rejects whatever RFC 9112 lets a server either reject or repair, and `FuzzReadRequest` compares it with net/http. It indexes fields by the length of their
name, so a lookup usually compares one line or none, and a header needs no memory beyond its bytes. Package `clientport` has the connections, TLS and the shutdown.
The variants `fasthttp` and `net-http` keep the libraries measurable.

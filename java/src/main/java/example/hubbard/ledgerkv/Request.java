package example.hubbard.ledgerkv;

import java.nio.charset.StandardCharsets;

/** What every attempt of one call sends. */
final class Request {
  /** A probe asks for the ledger's ID and time. A stream is a write of several lines. A watch is complete once its response starts. */
  enum Kind { READ, WRITE, STREAM, PROBE, WATCH }

  final Kind kind;
  final String path;
  /** It is null for GET. */
  final byte[] body;
  /** It applies to a request with a body. */
  String method = "POST";
  /** Unless it is null, the request fails instead of going to a successor of that ledger. */
  String boundLedgerId;
  /** It counts the attempts of all calls. */
  int attemptCount;

  Request(Kind kind, String path, String body) {
    this.kind = kind;
    this.path = path;
    this.body = body == null ? null : body.getBytes(StandardCharsets.UTF_8);
  }

  boolean isWrite() {
    return kind == Kind.WRITE || kind == Kind.STREAM;
  }
}

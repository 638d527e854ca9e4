package example.hubbard.ledgerkv;

/** Selects what a read returns. The bounds and the last two fields apply to scans. */
public final class ReadOptions {
  /** A session read needs no majority, and includes everything that this client has seen. Otherwise the read is linearizable. */
  public boolean isSessionRead;
  /** A transaction ID or an RFC 3339 time. */
  public String asOf;
  public String startAfter;
  public String endBefore;
  /** With it, startAfter is the upper bound. */
  public boolean isReverse;
  public boolean isKeysOnly;
}

package example.hubbard.ledgerkv;

/** What a deletion by prefix has done. */
public final class PrefixDeleteResult {
  public final long deletedCount;
  /** It is set if a request was repeated, since an attempt without a response can have deleted further keys. */
  public final boolean isLowerBound;

  PrefixDeleteResult(long deletedCount, boolean isLowerBound) {
    this.deletedCount = deletedCount;
    this.isLowerBound = isLowerBound;
  }
}

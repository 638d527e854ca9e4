package example.hubbard.ledgerkv;

/** A sequence that is read from the cluster as it is consumed. One thread uses it. */
public interface Cursor<T> {
  /** Returns null after the last element. After an exception, the next call continues at the same position. */
  T readNext() throws LedgerException;
}

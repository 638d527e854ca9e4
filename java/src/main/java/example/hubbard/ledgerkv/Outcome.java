package example.hubbard.ledgerkv;

/** What became of a write that failed. It covers every attempt. */
public enum Outcome {
  /** The cluster has decided against it, and no copy of the request commits. */
  REFUSED,
  /** No attempt entered a log. */
  NOT_SUBMITTED,
  /** It may have committed, or may yet. */
  UNKNOWN
}

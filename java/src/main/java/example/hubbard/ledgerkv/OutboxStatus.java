package example.hubbard.ledgerkv;

/** After a crash, the last sequence and its reference show whether an append took effect. */
public final class OutboxStatus {
  public final long lastSequence;
  public final String lastReference;
  public final long pendingCount;

  OutboxStatus(long lastSequence, String lastReference, long pendingCount) {
    this.lastSequence = lastSequence;
    this.lastReference = lastReference;
    this.pendingCount = pendingCount;
  }
}

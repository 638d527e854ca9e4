package example.hubbard.ledgerkv;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/** The file that holds the disk space which the sender needs. Entries are written only while it is complete, so deleting it frees the space to send them. */
final class OutboxReserve {
  /** It covers the batch and acknowledgement records of one pending entry. */
  private static final long ENTRY_BYTES = 384;
  /** It covers the file that replaces an empty log. */
  private static final long BASE_BYTES = 16 << 10;
  private static final int BLOCK_BYTES = 4 << 10;
  /** The reserve is half as large as the log up to this size, because btrfs can need megabytes of metadata space for a write or a rename. */
  private static final long MAX_METADATA_BYTES = 4 << 20;

  private final Path path;

  OutboxReserve(Path path) {
    this.path = path;
  }

  /** It includes appendedBytes, because opening writes an interrupted append again. A power loss only frees the space, so nothing is synced. */
  void allocateSpace(long pendingCount, long logBytes, long appendedBytes) throws IOException {
    long neededBytes = BASE_BYTES + Math.max(pendingCount * ENTRY_BYTES, Math.min(logBytes / 2, MAX_METADATA_BYTES)) + appendedBytes;
    try (RandomAccessFile file = OutboxFile.openPrivateFile(path)) {
      byte[] block = new byte[BLOCK_BYTES];
      for (file.seek(file.length()); file.getFilePointer() < neededBytes; file.write(block)) {
        // Random bytes cannot be compressed or deduplicated.
        ThreadLocalRandom.current().nextBytes(block);
      }
    } catch (IOException error) {
      releaseSpace();
      throw error;
    }
  }

  /** Java does not report the cause of a failed write, so each counts as a full disk. */
  void releaseSpace() {
    path.toFile().delete();
  }
}

package example.hubbard.ledgerkv;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The POSIX lock on outbox.synced, which the Go and Python clients respect too.
 *
 * <p>A process loses that lock when it closes any descriptor of the file, as a backup does, so each change of the log renews it.
 * Java renews a range only by releasing it first. The first byte is thus a range of its own, which excludes other processes meanwhile.
 */
final class OutboxLock implements Closeable {
  /** A second opening in this process must not reach the file, because its failure would release the lock. */
  private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

  final RandomAccessFile file;
  private final Path path;
  private FileLock renewedRange;

  OutboxLock(Path path) throws IOException {
    this.path = path;
    if (!LOCKED_PATHS.add(path)) {
      throw createLockError();
    }
    RandomAccessFile opened = null;
    try {
      opened = OutboxFile.openPrivateFile(path);
      file = opened;
      lockRange(0, 1);
      renewLock();
    } catch (IOException | RuntimeException | Error error) {
      closeFile(opened);
      throw error;
    }
  }

  /** Fails if another outbox has the directory open. */
  void renewLock() throws IOException {
    if (renewedRange != null) {
      renewedRange.release();
    }
    renewedRange = lockRange(1, Long.MAX_VALUE - 1);
  }

  @Override
  public void close() throws IOException {
    closeFile(file);
  }

  private void closeFile(RandomAccessFile opened) throws IOException {
    try {
      if (opened != null) {
        opened.close();
      }
    } finally {
      LOCKED_PATHS.remove(path);
    }
  }

  /** Unlike the other operations of a channel, tryLock and release ignore an interrupt. */
  private FileLock lockRange(long offset, long sizeBytes) throws IOException {
    try {
      FileLock range = file.getChannel().tryLock(offset, sizeBytes, false);
      if (range != null) {
        return range;
      }
    } catch (OverlappingFileLockException ignored) {
      // An outbox of another class loader has it.
    }
    throw createLockError();
  }

  private IOException createLockError() {
    return new IOException("cannot lock " + path.getParent() + ", which another outbox has open");
  }
}

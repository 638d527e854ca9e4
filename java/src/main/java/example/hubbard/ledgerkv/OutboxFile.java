package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.zip.CRC32;
import okio.Buffer;
import okio.BufferedSource;
import okio.ByteString;
import okio.Okio;
import okio.Source;
import okio.Timeout;

/**
 * The checksummed records of outbox.log, and the marker that says how much of it was synced. docs/internals/clients.md has the format.
 *
 * <p>Invariant: a change either completes, or is undone, or leaves isUsable false, whatever it throws. No operation reacts to an interrupt.
 * The lock can be lost at any time, so checkOwnership precedes each change and follows each append, and no append overwrites a byte.
 */
final class OutboxFile implements Closeable {
  static final int MAX_RECORD_BYTES = 16 << 20;
  private static final int CHECKSUM_BYTES = 9;
  private static final int BLOCK_BYTES = 1 << 16;
  /** It follows the checksum of a record, and occurs nowhere else. */
  private static final ByteString RECORD_START = ByteString.encodeUtf8(" {\"type\":\"");

  /** Takes each record with the offset after it, and returns false to stop. */
  interface Visitor {
    boolean visitRecord(JsonObject record, long endOffset) throws IOException;
  }

  /** A failure that a full disk can cause. It has changed no record, and has released the reserve. */
  static final class WriteException extends IOException {
    private static final long serialVersionUID = 1;

    WriteException(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  final OutboxReserve reserve;
  long sizeBytes;
  /** A compaction raises it, and changes every offset. */
  long headerSequence;
  /**
   * It is set while the newest batch record has an "undisclosed" that is not valid, because the marker lacked "tracks_disclosure".
   * A client of release 0.3.0 clears no "undisclosed" before a result, but replaces the marker when it opens the log.
   */
  boolean isDisclosureUnknown;
  private final Path path;
  private final OutboxLock lock;
  private final RandomAccessFile marker;
  private RandomAccessFile log;
  /** It is a descriptor of the log with O_APPEND. */
  private FileOutputStream appender;
  private Object fileKey;
  private long syncedBytes;
  /** It is false while the content of the file is unknown. */
  private boolean isUsable;
  private boolean isClosed;

  OutboxFile(Path directory) throws IOException {
    createDirectory(directory.toAbsolutePath());
    path = directory.toRealPath().resolve("outbox.log");
    reserve = new OutboxReserve(path.resolveSibling("outbox.reserve"));
    lock = new OutboxLock(path.resolveSibling("outbox.synced"));
    marker = lock.file;
  }

  /**
   * Passes each record to visitor, which returns false for one that cannot follow the others, and truncates a tail that was never synced.
   * It changes nothing if a synced record is damaged or missing. It then throws, or returns false if the marker is empty, as in a new directory.
   */
  boolean recoverFile(Visitor visitor) throws IOException {
    boolean isLossAccepted = marker.length() == 0;
    if (!Files.exists(path)) {
      if (isLossAccepted) {
        return false;
      }
      throw new IOException(path + " is missing, but outbox.synced shows that it existed; to discard its entries, delete that file too");
    }
    openLog();
    sizeBytes = 0;
    boolean isDamaged = false;
    boolean isUndisclosed = false;
    BufferedSource source = openSourceAt(0);
    byte[] line;
    for (long offset = 0; !isDamaged && (line = readLine(source)).length > 0; offset += line.length) {
      JsonObject record = decodeRecord(line);
      if (record != null && offset == sizeBytes) {
        headerSequence = sizeBytes == 0 ? record.get("sequence").getAsLong() : headerSequence;
        isDamaged = !visitor.visitRecord(record, sizeBytes + line.length);
        sizeBytes += isDamaged ? 0 : line.length;
        isUndisclosed = isBatch(record) ? Codec.isTrue(record, "undisclosed") : isUndisclosed;
      } else if (record != null) {
        isDamaged = isLossAccepted || offset - record.get("unsynced_bytes").getAsLong() > sizeBytes;
      }
    }
    JsonObject markerRecord = decodeRecord(readLine(new Buffer().write(readBytes(marker, 0, marker.length()))));
    long markedBytes = getMarkedBytes(markerRecord);
    if (isDamaged || sizeBytes == 0 || markedBytes > sizeBytes) {
      if (isLossAccepted) {
        return false;
      }
      throw new IOException(path + ": the synced record at offset " + sizeBytes + " is damaged or missing; to continue with the intact records, delete outbox.synced");
    }
    isDisclosureUnknown = isUndisclosed && (markerRecord == null || !Codec.isTrue(markerRecord, "tracks_disclosure"));
    try {
      log.setLength(sizeBytes);
      // After a failed writeback the tail is only in clean pages of the cache, which no sync writes.
      for (long start = markedBytes; start < sizeBytes; start += BLOCK_BYTES) {
        writeBytes(log, start, readBytes(log, start, sizeBytes));
      }
      // An earlier process may have crashed between its rename and this sync. The marker must not describe a log that can still vanish.
      syncDirectory(path.getParent());
      syncLog();
    } catch (IOException error) {
      throw releaseReserve(error);
    }
    isUsable = true;
    return true;
  }

  /** It follows a recoverFile that returned false. */
  void readIntactRecords(OutboxSalvage salvage) throws IOException {
    if (log == null) {
      return;
    }
    BufferedSource source = openSourceAt(0);
    for (byte[] line; (line = readLine(source)).length > 0;) {
      // A damaged line end joins a record to the previous one.
      int start = Math.max(ByteString.of(line).lastIndexOf(RECORD_START) + 1 - CHECKSUM_BYTES, 0);
      JsonObject record = decodeRecord(Arrays.copyOfRange(line, start, line.length));
      if (record != null) {
        salvage.addRecord(record);
      }
    }
  }

  /** Unless reservedCount is 0, it first reserves the space to send that many entries. After a failed sync, the log must be opened again. */
  void appendRecords(List<JsonObject> records, boolean isDurable, long reservedCount) throws IOException {
    checkUsable();
    Buffer buffer = new Buffer();
    records.forEach(record -> buffer.write(encodeRecord(record, sizeBytes - syncedBytes + buffer.size())));
    byte[] lines = buffer.readByteArray();
    if (reservedCount > 0) {
      try {
        reserve.allocateSpace(reservedCount, sizeBytes, lines.length);
      } catch (IOException error) {
        throw releaseReserve(error);
      }
    }
    checkOwnership();
    long previousBytes = sizeBytes;
    boolean isWritten = false;
    isUsable = false;
    try {
      appender.write(lines);
      sizeBytes += lines.length;
      isWritten = true;
      isDisclosureUnknown &= records.stream().noneMatch(OutboxFile::isBatch);
      if (isDurable) {
        syncLog();
      }
    } catch (IOException error) {
      WriteException failure = releaseReserve(error);
      sizeBytes = previousBytes;
      log.setLength(sizeBytes);
      log.getFD().sync();
      isUsable = !isWritten;
      throw isUsable ? failure : error;
    }
    checkOwnership();
    isUsable = true;
  }

  void readRecords(long startOffset, Visitor visitor) throws IOException {
    checkUsable();
    checkOwnership();
    BufferedSource source = openSourceAt(startOffset);
    for (long offset = startOffset; offset < sizeBytes;) {
      byte[] line = readLine(source);
      JsonObject record = decodeRecord(line);
      if (record == null) {
        throw new IOException(path + ": the record at offset " + offset + " is damaged");
      }
      offset += line.length;
      if (!visitor.visitRecord(record, offset)) {
        return;
      }
    }
  }

  /** Atomically replaces the log with records, of which the first is the header. */
  void replaceFile(List<JsonObject> records) throws IOException {
    reserve.releaseSpace();
    Path temporaryPath = path.resolveSibling("outbox.log.tmp");
    long temporaryBytes;
    try (RandomAccessFile temporary = openPrivateFile(temporaryPath)) {
      temporary.setLength(0);
      for (JsonObject record : records) {
        temporary.write(encodeRecord(record, 0));
      }
      temporary.getFD().sync();
      temporaryBytes = temporary.length();
    } catch (IOException error) {
      temporaryPath.toFile().delete();
      throw new WriteException(error);
    }
    if (isUsable) {
      checkOwnership();
    }
    isUsable = false;
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    openLog();
    sizeBytes = temporaryBytes;
    headerSequence = records.get(0).get("sequence").getAsLong();
    syncDirectory(path.getParent());
    syncLog();
    isUsable = true;
  }

  @Override
  public void close() throws IOException {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try {
      if (log != null) {
        log.getFD().sync();
      }
    } finally {
      try {
        closeLog();
      } finally {
        lock.close();
      }
    }
  }

  void checkUsable() throws IOException {
    if (isClosed || !isUsable) {
      throw new IOException(path + " is closed, or a change of it failed, so the outbox must be opened again");
    }
  }

  /** Fails if another outbox has the directory open, or has changed the log. The open descriptor prevents a reuse of the inode number. */
  private void checkOwnership() throws IOException {
    lock.renewLock();
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    if (attributes.size() != sizeBytes || !Objects.equals(attributes.fileKey(), fileKey)) {
      isUsable = false;
      throw new IOException(path + " was changed by another outbox or program, so the outbox must be opened again");
    }
  }

  private WriteException releaseReserve(IOException cause) {
    reserve.releaseSpace();
    return new WriteException(cause);
  }

  private void openLog() throws IOException {
    closeLog();
    log = openPrivateFile(path);
    appender = new FileOutputStream(path.toFile(), true);
    fileKey = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  private void closeLog() throws IOException {
    try {
      if (appender != null) {
        appender.close();
      }
    } finally {
      if (log != null) {
        log.close();
      }
    }
  }

  private static boolean isBatch(JsonObject record) {
    return record.get("type").getAsString().equals("batch");
  }

  private long getMarkedBytes(JsonObject record) {
    int order = record == null ? -1 : Long.compare(record.get("sequence").getAsLong(), headerSequence);
    return order < 0 ? 0 : order > 0 ? Long.MAX_VALUE : record.get("synced_bytes").getAsLong();
  }

  private void syncLog() throws IOException {
    log.getFD().sync();
    syncedBytes = sizeBytes;
    if (!writeMarker()) {
      reserve.releaseSpace();
      writeMarker();
    }
  }

  /** The marker is synced too, so that a power loss cannot hide later damage. The records are durable by now, so a failure must not report them as lost. */
  private boolean writeMarker() {
    try {
      JsonObject record = Codec.createObject("type", "sync", "sequence", headerSequence, "synced_bytes", syncedBytes);
      record.addProperty("tracks_disclosure", !isDisclosureUnknown);
      writeBytes(marker, 0, encodeRecord(record, 0));
      marker.getFD().sync();
      return true;
    } catch (IOException error) {
      return false;
    }
  }

  /** The sources of Okio fail on an interrupted thread. The result is valid until the next use of log. */
  private BufferedSource openSourceAt(long offset) throws IOException {
    log.seek(offset);
    byte[] block = new byte[BLOCK_BYTES];
    return Okio.buffer(new Source() {
      @Override
      public long read(Buffer sink, long maxBytes) throws IOException {
        int readBytes = log.read(block, 0, (int) Math.min(maxBytes, block.length));
        sink.write(block, 0, Math.max(readBytes, 0));
        return readBytes;
      }

      @Override
      public Timeout timeout() {
        return Timeout.NONE;
      }

      @Override
      public void close() {}
    });
  }

  /** The unsyncedBytes before the record may be lost although the record is not. */
  private static byte[] encodeRecord(JsonObject record, long unsyncedBytes) {
    record.addProperty("unsynced_bytes", unsyncedBytes);
    byte[] body = record.toString().getBytes(StandardCharsets.UTF_8);
    return new Buffer().writeUtf8(formatChecksum(body, 0, body.length)).write(body).writeByte('\n').readByteArray();
  }

  /** Returns null for a line that is incomplete or fails its checksum. */
  private static JsonObject decodeRecord(byte[] line) {
    int bodyBytes = line.length - CHECKSUM_BYTES - 1;
    boolean isIntact = bodyBytes > 0 && line[line.length - 1] == '\n'
        && new String(line, 0, CHECKSUM_BYTES, StandardCharsets.US_ASCII).equals(formatChecksum(line, CHECKSUM_BYTES, bodyBytes));
    return isIntact ? Codec.parseObject(new String(line, CHECKSUM_BYTES, bodyBytes, StandardCharsets.UTF_8)) : null;
  }

  private static String formatChecksum(byte[] content, int offset, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(content, offset, length);
    return String.format(Locale.ROOT, "%08x ", checksum.getValue());
  }

  /** The result includes the line break, and is empty at the end. */
  private static byte[] readLine(BufferedSource source) throws IOException {
    long breakIndex = source.indexOf((byte) '\n', 0, MAX_RECORD_BYTES);
    return source.readByteArray(breakIndex >= 0 ? breakIndex + 1 : Math.min(source.getBuffer().size(), MAX_RECORD_BYTES));
  }

  private static byte[] readBytes(RandomAccessFile file, long start, long end) throws IOException {
    byte[] content = new byte[(int) Math.min(end - start, BLOCK_BYTES)];
    file.seek(start);
    file.readFully(content);
    return content;
  }

  private static void writeBytes(RandomAccessFile file, long offset, byte[] content) throws IOException {
    file.seek(offset);
    file.write(content);
  }

  /** The log holds the secrets of sessions. */
  static RandomAccessFile openPrivateFile(Path filePath) throws IOException {
    if (!Files.exists(filePath)) {
      Files.createFile(filePath, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
    return new RandomAccessFile(filePath.toFile(), "rw");
  }

  private static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectory(directory.getParent());
      Files.createDirectory(directory);
      syncDirectory(directory.getParent());
    }
  }

  /** Only a channel can sync a directory, and an interrupt closes that. The interrupt is thus postponed. */
  static void syncDirectory(Path directory) throws IOException {
    boolean isInterrupted = false;
    try {
      while (true) {
        try (FileChannel channel = FileChannel.open(directory)) {
          channel.force(true);
          return;
        } catch (ClosedByInterruptException interruption) {
          isInterrupted |= Thread.interrupted();
        }
      }
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}

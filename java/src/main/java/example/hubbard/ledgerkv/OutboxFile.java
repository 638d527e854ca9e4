package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32;
import okio.Buffer;
import okio.BufferedSource;
import okio.Okio;

/**
 * The checksummed records of outbox.log, and the marker that says how much of it was synced. docs/reference/writing-a-client.md has the format.
 *
 * <p>It uses RandomAccessFile, because an interrupt would close a channel.
 */
final class OutboxFile implements Closeable {
  static final int MAX_RECORD_BYTES = 16 << 20;
  private static final int CHECKSUM_BYTES = 9;
  private static final int BLOCK_BYTES = 1 << 16;
  /** A process that closes any descriptor of a file loses its lock on it, so a second opening must not reach the file. */
  private static final Set<Path> OPEN_DIRECTORIES = ConcurrentHashMap.newKeySet();

  /** Takes each record with the offset after it, and returns false to stop. */
  interface Visitor {
    boolean visitRecord(JsonObject record, long endOffset) throws IOException;
  }

  long sizeBytes;
  /** A compaction raises it, and changes every offset. */
  long headerSequence;
  private final Path path;
  private RandomAccessFile marker;
  private RandomAccessFile log;
  private long syncedBytes;
  /** It is false after a failure that leaves the content of the file unknown. */
  private boolean isUsable = true;

  OutboxFile(Path directory) throws IOException {
    createDirectory(directory.toAbsolutePath());
    path = directory.toRealPath().resolve("outbox.log");
    if (!OPEN_DIRECTORIES.add(path.getParent())) {
      throw new IOException("cannot lock " + directory + ", which another outbox has open");
    }
    try {
      marker = openPrivateFile(path.resolveSibling("outbox.synced"));
      if (marker.getChannel().tryLock() == null) {
        throw new IOException("cannot lock " + directory + ", which another outbox has open");
      }
    } catch (IOException error) {
      close();
      throw error;
    }
  }

  /** Returns true unless the directory is new, or the operator has deleted both files. */
  boolean hasContent() throws IOException {
    return Files.exists(path) || marker.length() > 0;
  }

  /** Passes each record to visitor, and truncates a tail that was never synced. It changes nothing if a synced record is damaged or missing. */
  void recoverFile(Visitor visitor) throws IOException {
    if (!Files.exists(path)) {
      throw new IOException(path + " is missing, but outbox.synced shows that it existed; to discard its entries, delete that file too");
    }
    sizeBytes = 0;
    long offset = 0;
    try (BufferedSource source = Okio.buffer(Okio.source(path.toFile()))) {
      for (byte[] line; (line = readLine(source)).length > 0; offset += line.length) {
        JsonObject record = decodeRecord(line);
        if (record != null && offset == sizeBytes) {
          headerSequence = sizeBytes == 0 ? record.get("sequence").getAsLong() : headerSequence;
          visitor.visitRecord(record, sizeBytes + line.length);
          sizeBytes += line.length;
        } else if (record != null && (marker.length() == 0 || offset - record.get("unsynced_bytes").getAsLong() > sizeBytes)) {
          throw createDamageError();
        }
      }
    }
    long markedBytes = readMarkedBytes();
    if (sizeBytes == 0 || markedBytes > sizeBytes) {
      throw createDamageError();
    }
    if (log != null) {
      log.close();
    }
    log = openPrivateFile(path);
    log.setLength(sizeBytes);
    // After a failed writeback the tail is only in clean pages of the cache, which no sync writes.
    for (long start = markedBytes; start < sizeBytes; start += BLOCK_BYTES) {
      writeBytes(log, start, readBytes(log, start, sizeBytes));
    }
    // An earlier process may have crashed between its rename and this sync. The marker must not describe a log that can still vanish.
    syncDirectory(path.getParent());
    syncLog();
  }

  /** After a failure the log is unchanged. After a failed sync, it must be opened again. */
  void appendRecords(List<JsonObject> records, boolean isDurable) throws IOException {
    checkUsable();
    Buffer lines = new Buffer();
    records.forEach(record -> lines.write(encodeRecord(record, sizeBytes - syncedBytes + lines.size())));
    long previousBytes = sizeBytes;
    boolean isWritten = false;
    try {
      sizeBytes += lines.size();
      writeBytes(log, previousBytes, lines.readByteArray());
      isWritten = true;
      if (isDurable) {
        syncLog();
      }
    } catch (IOException error) {
      isUsable = false;
      sizeBytes = previousBytes;
      log.setLength(sizeBytes);
      log.getFD().sync();
      isUsable = !isWritten;
      throw error;
    }
  }

  void readRecords(long startOffset, Visitor visitor) throws IOException {
    checkUsable();
    try (BufferedSource source = Okio.buffer(Okio.source(openStreamAt(startOffset)))) {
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
  }

  /** Atomically replaces the log with header, and then recovers it. */
  void replaceFile(JsonObject header, Visitor visitor) throws IOException {
    Path temporaryPath = path.resolveSibling("outbox.log.tmp");
    try (RandomAccessFile temporary = openPrivateFile(temporaryPath)) {
      temporary.setLength(0);
      temporary.write(encodeRecord(header, 0));
      temporary.getFD().sync();
    }
    isUsable = false;
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    recoverFile(visitor);
    isUsable = true;
  }

  @Override
  public void close() throws IOException {
    isUsable = false;
    try (RandomAccessFile closedMarker = marker; RandomAccessFile closedLog = log) {
      if (closedMarker != null && closedLog != null) {
        closedLog.getFD().sync();
      }
    } finally {
      OPEN_DIRECTORIES.remove(path.getParent());
    }
  }

  private void checkUsable() throws IOException {
    if (!isUsable) {
      throw new IOException(path + " is closed, or a change of it failed, so the outbox must be opened again");
    }
  }

  private IOException createDamageError() {
    return new IOException(path + ": the synced record at offset " + sizeBytes + " is damaged or missing; to accept a loss, delete outbox.synced,"
        + " and open the directory with the Go or the Python client if it still fails");
  }

  private long readMarkedBytes() throws IOException {
    JsonObject record = decodeRecord(readLine(new Buffer().write(readBytes(marker, 0, marker.length()))));
    int order = record == null ? -1 : Long.compare(record.get("sequence").getAsLong(), headerSequence);
    return order < 0 ? 0 : order > 0 ? Long.MAX_VALUE : record.get("synced_bytes").getAsLong();
  }

  private void syncLog() throws IOException {
    log.getFD().sync();
    syncedBytes = sizeBytes;
    try {
      // The marker is synced too, so that a power loss cannot hide later damage.
      writeBytes(marker, 0, encodeRecord(Codec.createObject("type", "sync", "sequence", headerSequence, "synced_bytes", syncedBytes), 0));
      marker.getFD().sync();
    } catch (IOException ignored) {
      // The records are durable by now, so they must not be reported as lost.
    }
  }

  private FileInputStream openStreamAt(long offset) throws IOException {
    FileInputStream stream = new FileInputStream(path.toFile());
    stream.skip(offset);
    return stream;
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
  private static RandomAccessFile openPrivateFile(Path filePath) throws IOException {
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

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}

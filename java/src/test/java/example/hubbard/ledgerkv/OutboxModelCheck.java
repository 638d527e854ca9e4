package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;

/**
 * Runs random operations on the log of an outbox, and compares it with a queue after each one.
 * Its arguments are an empty directory, a seed, the number of steps, and "full" if the volume is small enough to fill.
 */
public final class OutboxModelCheck {
  private static final long MAX_LOG_BYTES = 3 << 19;

  private final Path directory;
  private final Random random;
  /** The references of the entries whose append has returned, and that have no acknowledgement. */
  private final Deque<String> expected = new ArrayDeque<>();
  private String expectedLastReference = "";
  private long expectedLastSequence;
  private OutboxLog log;

  private OutboxModelCheck(Path directory, long seed) throws IOException {
    this.directory = directory;
    random = new Random(seed);
    log = new OutboxLog(directory);
  }

  public static void main(String[] arguments) throws IOException {
    OutboxModelCheck check = new OutboxModelCheck(Paths.get(arguments[0]), Long.parseLong(arguments[1]));
    for (int stepIndex = 0; stepIndex < Integer.parseInt(arguments[2]); stepIndex++) {
      if (arguments.length > 3) {
        check.fillAndDrainVolume();
      } else {
        check.runStep();
      }
      check.checkStatus();
    }
  }

  private static void requireTrue(boolean condition, String message) {
    if (!condition) {
      throw new AssertionError(message);
    }
  }

  private void checkStatus() {
    OutboxStatus status = log.getStatus();
    String actual = status.lastSequence + " " + status.lastReference + " " + status.pendingCount;
    String modeled = expectedLastSequence + " " + expectedLastReference + " " + expected.size();
    requireTrue(actual.equals(modeled), "the status is " + actual + ", expected " + modeled);
  }

  private void runStep() throws IOException {
    int choice = random.nextInt(100);
    boolean isInterrupted = random.nextInt(3) == 0;
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
    if (choice < 45) {
      appendEntries(1 + random.nextInt(3), 30_000);
    } else if (choice < 85) {
      // One entry usually stays, as under a steady load.
      acknowledgeEntries(expected.size() - (random.nextInt(20) == 0 ? 0 : 1));
    } else if (choice < 90) {
      reopenLog();
    } else if (choice < 94) {
      repeatAcknowledgement();
    }
    requireTrue(Thread.interrupted() == isInterrupted, "the interrupt flag has changed");
    if (choice >= 97) {
      appendThroughCopy();
    } else if (choice >= 94) {
      log.close();
      Files.write(directory.resolve("outbox.log"), "01234567 {\"type\":\"ent".getBytes(StandardCharsets.UTF_8), StandardOpenOption.APPEND);
      log = new OutboxLog(directory);
    }
  }

  private void reopenLog() throws IOException {
    log.close();
    log = new OutboxLog(directory);
  }

  private void appendEntries(int entryCount, int maxValueLength) throws IOException {
    List<JsonObject> records = new ArrayList<>();
    for (int index = 0; index < entryCount; index++) {
      String value = String.join("", Collections.nCopies(random.nextInt(maxValueLength), "v"));
      records.add(new OutboxEntry(new Transaction().putValue("key", value), "reference-" + random.nextLong()).createRecord());
    }
    log.appendEntries("model", records);
    for (JsonObject record : records) {
      expectedLastReference = record.get("reference").getAsString();
      expectedLastSequence++;
      expected.add(expectedLastReference);
    }
  }

  private void acknowledgeEntries(int entryCount) throws IOException {
    for (int index = 0; index < entryCount; index++) {
      List<JsonObject> entries = log.readPendingEntries();
      long sequence = entries.get(0).get("sequence").getAsLong();
      requireTrue(entries.get(0).get("reference").getAsString().equals(expected.peek()), "entry " + sequence + " is not " + expected.peek());
      if (random.nextInt(10) == 0) {
        log.abandonEntry(sequence);
        reopenLog();
        log.readPendingEntries();
        requireTrue(log.isAbandoned(sequence), "the abandonment of entry " + sequence + " is lost");
      } else {
        log.prepareBatch(entries, "0123456789abcdef", Collections.emptyList());
      }
      log.beginDelivery(sequence);
      log.acknowledgeEntry(sequence);
      log.endDelivery();
      expected.remove();
    }
    log.readPendingEntries();
    long logBytes = directory.resolve("outbox.log").toFile().length();
    requireTrue(logBytes < MAX_LOG_BYTES, "the log has " + logBytes + " bytes with " + expected.size() + " pending entries");
  }

  /** The log may refuse these records, but must stay readable. */
  private void repeatAcknowledgement() throws IOException {
    try {
      log.acknowledgeEntry(random.nextBoolean() ? expectedLastSequence - expected.size() : expectedLastSequence + 1);
    } catch (IOException | IllegalStateException refusal) {
      checkStatus();
    }
    reopenLog();
  }

  /** Does what a second process can do once a backup has released the lock: it appends to the log, or replaces it. */
  private void appendThroughCopy() throws IOException {
    Path copy = Files.createTempDirectory(directory.getParent(), "copy");
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        Files.copy(path, copy.resolve(path.getFileName()));
      }
    }
    OutboxLog first = log;
    log = new OutboxLog(copy);
    appendEntries(1, 100);
    log.close();
    if (random.nextBoolean()) {
      Files.write(directory.resolve("outbox.log"), Files.readAllBytes(copy.resolve("outbox.log")));
    } else {
      Files.move(copy.resolve("outbox.log"), directory.resolve("outbox.log"), StandardCopyOption.ATOMIC_MOVE);
    }
    log = first;
    try {
      appendEntries(1, 100);
    } catch (IOException refusal) {
      requireTrue(refusal.getMessage().contains("another outbox"), refusal.getMessage());
    }
    reopenLog();
  }

  private void fillAndDrainVolume() throws IOException {
    try {
      while (true) {
        appendEntries(1, 6_000);
      }
    } catch (IOException full) {
      requireTrue(!expected.isEmpty(), "an empty outbox refuses an append: " + full);
    }
    checkStatus();
    reopenLog();
    acknowledgeEntries(expected.size());
  }
}

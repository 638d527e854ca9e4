package example.hubbard.ledgerkv;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Paths;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import okio.BufferedSource;
import okio.ByteString;
import okio.Okio;

/** Lets the conformance suite control the client. internal/testkit/conformance/protocol.go has the protocol. */
public final class ConformanceDriver {
  private static final PrintStream OUTPUT = createOutput();

  private interface Action {
    void runAction() throws Exception;
  }

  private final Client client;
  private Outbox outbox;
  private String pendingWrite;

  private ConformanceDriver(JsonObject configuration) throws IOException {
    ClientOptions options = configuration.has("credentials") ? ClientOptions.loadCredentials(Paths.get(getText(configuration, "credentials"))) : new ClientOptions();
    if (configuration.has("endpoints")) {
      options.endpoints = getTexts(configuration, "endpoints");
    }
    options.preferredEndpoint = getText(configuration, "preferred_endpoint");
    options.timeout = Duration.ofMillis((long) (1000 * configuration.get("timeout_seconds").getAsDouble()));
    options.attemptTimeout = Duration.ofMillis((long) (1000 * configuration.get("attempt_timeout_seconds").getAsDouble()));
    options.discoveryInterval = Duration.ofMillis((long) (1000 * configuration.get("discovery_interval_seconds").getAsDouble()));
    if (configuration.has("host_addresses")) {
      AtomicInteger queryCount = new AtomicInteger();
      options.resolver = host -> {
        List<InetAddress> addresses = new ArrayList<>();
        for (String address : getTexts(configuration, "host_addresses")) {
          addresses.add(InetAddress.getByName(address));
        }
        Collections.rotate(addresses, configuration.has("rotates_addresses") ? queryCount.getAndIncrement() : 0);
        return addresses;
      };
    }
    client = new Client(options);
  }

  public static void main(String[] arguments) throws IOException {
    ConformanceDriver driver = new ConformanceDriver(Codec.parseObject(arguments[arguments.length - 1]));
    BufferedSource input = Okio.buffer(Okio.source(System.in));
    for (String line; (line = input.readUtf8Line()) != null;) {
      JsonObject command = Codec.parseObject(line);
      driver.printCompletion(() -> driver.executeCommand(command));
    }
    driver.client.close();
  }

  private void printCompletion(Action action) {
    JsonObject message = new JsonObject();
    message.addProperty("done", true);
    try {
      action.runAction();
    } catch (Exception error) {
      message.addProperty("error", error.toString());
      Throwable cause = error instanceof ExecutionException ? error.getCause() : error;
      if (cause instanceof LedgerException) {
        pendingWrite = ((LedgerException) cause).getPendingWrite();
        addFailure(message, (LedgerException) cause);
      }
    }
    OUTPUT.println(message);
  }

  private void executeCommand(JsonObject command) throws Exception {
    String key = command.get("key").getAsString();
    String position = getText(command, "position");
    int number = command.get("number").getAsInt();
    ReadOptions read = decodeReadOptions(command);
    List<JsonObject> entries = command.has("entries") ? Codec.getObjects(command, "entries") : Collections.emptyList();
    switch (getText(command, "operation")) {
      case "commit":
        for (JsonObject entry : entries) {
          OUTPUT.println(addCommit(new JsonObject(), client.commitTransaction(decodeTransaction(entry))));
        }
        break;
      case "update":
        runUpdates(key, number);
        break;
      case "resolve":
        OUTPUT.println(addCommit(new JsonObject(), client.resolveWrite(pendingWrite)));
        break;
      case "get":
        printItem(client.getItem(key, read), false);
        break;
      case "scan":
        Cursor<Item> items = client.scanItems(key, read);
        for (Item item; (item = items.readNext()) != null;) {
          printItem(item, false);
        }
        break;
      case "count_keys":
        OUTPUT.println(Codec.createObject("sequence", client.countKeys(key, read)));
        break;
      case "delete_prefix":
        if (position != null) {
          OUTPUT.println(Codec.createObject("sequence", client.deletePrefix(key, command.get("confirm").getAsString(), position, read.startAfter)));
          break;
        }
        PrefixDeleteResult deleted = client.deletePrefixWithResult(key, command.get("confirm").getAsString(), position, read.startAfter);
        OUTPUT.println(Codec.createObject("sequence", deleted.deletedCount, "reference", deleted.isLowerBound ? "lower bound" : ""));
        break;
      case "set_retention":
        client.putRetention(key, number, command.get("confirm").getAsString(), client.getRetention().transactionId);
        client.getRetention().policies.forEach(policy -> OUTPUT.println(Codec.createObject("key", policy.prefix, "sequence", policy.seconds)));
        break;
      case "history":
        printEvents(client.iterateHistory(key, position), Integer.MAX_VALUE);
        break;
      case "watch":
        try (Watch watch = openWatch(key, position, command.getAsJsonObject("watch"))) {
          printEvents(watch, number);
        }
        break;
      case "get_cursor":
        try (Watch watch = client.watchPrefix(key, position)) {
          for (int count = 0; count < number; count++) {
            watch.readNext();
          }
          OUTPUT.println(Codec.createObject("key", watch.getCursor()));
        }
        break;
      case "get_receipt":
        OUTPUT.println(Codec.createObject("value", ByteString.encodeUtf8(client.getReceipt(position)).base64()));
        break;
      case "get_endpoints":
        client.getEndpoints().stream().sorted().forEach(url -> OUTPUT.println(Codec.createObject("key", url)));
        break;
      case "open_outbox":
        outbox = new Outbox(client, Paths.get(key));
        OUTPUT.println(Codec.createObject("sequence", outbox.getStatus().lastSequence, "reference", outbox.getStatus().lastReference));
        break;
      case "append":
        List<OutboxEntry> appended = new ArrayList<>();
        for (JsonObject entry : entries) {
          appended.add(new OutboxEntry(decodeTransaction(entry), entry.get("reference").getAsString()));
        }
        outbox.appendEntries(appended);
        break;
      case "flush":
        outbox.flushEntries(ConformanceDriver::printResult);
        break;
      case "start_sender":
        new Thread(() -> printCompletion(() -> outbox.runSender(ConformanceDriver::printResult))).start();
        break;
      case "abandon":
        outbox.abandonEntry(number, ConformanceDriver::printResult);
        break;
      default:
        throw new IllegalArgumentException("unknown operation " + command.get("operation"));
    }
  }

  private Watch openWatch(String key, String position, JsonObject filter) {
    List<String> prefixes = filter.get("prefixes").isJsonArray() ? getTexts(filter, "prefixes") : Collections.singletonList(key);
    String cursor = getText(filter, "cursor");
    return client.watchPrefixes(prefixes, cursor == null ? position : cursor, filter.get("partition_index").getAsInt(), Math.max(filter.get("partition_count").getAsInt(), 1));
  }

  private void runUpdates(String key, int updateCount) throws Exception {
    ExecutorService pool = Executors.newCachedThreadPool();
    List<Transaction> computed = Collections.synchronizedList(new ArrayList<>());
    Callable<CommitResult> update = () -> client.updateKeys(Collections.singletonList(key), items -> {
      Transaction transaction = new Transaction().putValue(key, (items.isEmpty() ? "" : new String(items.get(key).value, StandardCharsets.UTF_8)) + "x");
      computed.add(transaction);
      return transaction;
    });
    List<Future<CommitResult>> results = pool.invokeAll(Collections.nCopies(updateCount, update));
    pool.shutdown();
    for (Future<CommitResult> result : results) {
      result.get();
    }
    if (computed.stream().anyMatch(transaction -> transaction.getConditionCount() > 0)) {
      throw new IllegalStateException("updateKeys added a condition to the transaction that compute returned, expected no change");
    }
  }

  private static ReadOptions decodeReadOptions(JsonObject command) {
    JsonObject scan = command.getAsJsonObject("scan");
    ReadOptions read = new ReadOptions();
    read.isSessionRead = command.get("session").getAsBoolean();
    read.asOf = getText(command, "position");
    read.startAfter = getText(scan, "start_after");
    read.endBefore = getText(scan, "end_before");
    read.isReverse = scan.get("reverse").getAsBoolean();
    read.isKeysOnly = scan.get("keys_only").getAsBoolean();
    return read;
  }

  private static Transaction decodeTransaction(JsonObject entry) throws LedgerException {
    JsonObject json = entry.getAsJsonObject("transaction");
    Transaction transaction = new Transaction();
    for (JsonObject condition : json.has("conditions") ? Codec.getObjects(json, "conditions") : Collections.<JsonObject>emptyList()) {
      String key = getText(condition, "key");
      if (condition.has("prefix")) {
        transaction.requirePrefix(condition.get("prefix").getAsString(), condition.get("exists").getAsBoolean());
      } else if (condition.has("exists")) {
        transaction.requireKey(key, condition.get("exists").getAsBoolean());
      } else if (condition.has("transaction_id")) {
        transaction.requireTransactionId(key, getText(condition, "transaction_id"));
      } else {
        transaction.requireValue(key, new Item(key, condition, "").value);
      }
    }
    for (JsonObject write : Codec.getObjects(json, "writes")) {
      String key = getText(write, "key");
      if (write.has("min")) {
        transaction.addInteger(key, Codec.getLong(write, "add"), Codec.getLong(write, "min"), Codec.getLong(write, "max"));
      } else if (write.has("add")) {
        transaction.addInteger(key, Codec.getLong(write, "add"));
      } else if (write.has("delete")) {
        transaction.deleteKey(key);
      } else if (write.has("value")) {
        transaction.putValue(key, write.get("value").getAsString());
      } else {
        transaction.putValue(key, new Item(key, write, "").value);
      }
    }
    return transaction;
  }

  private static void printEvents(Cursor<Event> events, int maxCount) throws LedgerException {
    Event event;
    for (int count = 0; count < maxCount && (event = events.readNext()) != null; count++) {
      event.writes.forEach(write -> printItem(write, write.value == null));
    }
  }

  private static void printItem(Item item, boolean isDelete) {
    if (item != null) {
      JsonObject message = Codec.createObject("key", item.key, "transaction_id", item.transactionId, "value", item.value == null ? null : ByteString.of(item.value).base64());
      message.addProperty("delete", isDelete);
      OUTPUT.println(message);
    }
  }

  private static void printResult(OutboxResult result) {
    JsonObject message = Codec.createObject("sequence", result.sequence, "reference", result.reference);
    OUTPUT.println(result.commit == null ? addFailure(message, result.failure) : addCommit(message, result.commit));
  }

  private static JsonObject addCommit(JsonObject message, CommitResult commit) {
    JsonObject sums = new JsonObject();
    commit.sums.forEach(sums::addProperty);
    message.addProperty("transaction_id", commit.transactionId);
    message.add("sums", commit.sums.isEmpty() ? null : sums);
    return message;
  }

  private static JsonObject addFailure(JsonObject message, LedgerException failure) {
    message.addProperty("code", failure.getCode());
    message.addProperty("outcome", failure.getOutcome() == null ? "" : failure.getOutcome().name().toLowerCase(Locale.ROOT));
    JsonObject details = failure.getDetails();
    if (message.has("done") && details.has("failures") && details.get("failures_complete").getAsBoolean()) {
      for (JsonElement element : details.getAsJsonArray("failures")) {
        JsonObject check = element.getAsJsonObject();
        if (check.has("value")) {
          check.addProperty("value", ByteString.encodeUtf8(check.get("value").getAsString()).base64());
        } else if (check.has("value_base64")) {
          check.add("value", check.remove("value_base64"));
        }
      }
      message.add("failures", details.get("failures"));
    }
    return message;
  }

  /** Returns null for an absent or empty field. */
  private static String getText(JsonObject json, String name) {
    String text = Codec.getOptionalString(json, name);
    return text.isEmpty() ? null : text;
  }

  private static List<String> getTexts(JsonObject json, String name) {
    List<String> texts = new ArrayList<>();
    json.getAsJsonArray(name).forEach(element -> texts.add(element.getAsString()));
    return texts;
  }

  private static PrintStream createOutput() {
    try {
      return new PrintStream(System.out, true, "UTF-8");
    } catch (IOException unsupported) {
      throw new AssertionError(unsupported);
    }
  }
}

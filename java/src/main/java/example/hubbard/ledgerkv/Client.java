package example.hubbard.ledgerkv;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.io.Closeable;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A connection to one cluster, which threads can share. Each write executes at most once, however often it is retried. Every call blocks. */
public final class Client implements Closeable {
  private static final int SCAN_PAGE_SIZE = 1000;

  final Transport transport;
  final Session session;
  final long timeoutMs;
  volatile boolean isClosed;
  private final Set<Watch> watches = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  /** It needs no network. */
  public Client(ClientOptions options) throws IOException {
    try {
      transport = new Transport(options);
    } catch (GeneralSecurityException cause) {
      throw new IOException("load the TLS credentials: " + cause.getMessage(), cause);
    }
    session = new Session(options.name);
    timeoutMs = options.timeout.toMillis();
  }

  /** Returns once a majority of the nodes has synced the transaction. */
  public CommitResult commitTransaction(Transaction transaction) throws LedgerException {
    return commitContent(transaction.encodeJson(), createDeadline());
  }

  /** Sends a write whose outcome was unknown again, under its request ID. Any client of the ledger can do so. */
  public CommitResult resolveWrite(String pendingWrite) throws LedgerException {
    Deadline deadline = createDeadline();
    try {
      transport.getClusterTimeMs(deadline);
      return sendWrite(pendingWrite, deadline);
    } catch (LedgerException error) {
      // An attempt of the earlier call may have been submitted.
      throw error.outcome == Outcome.REFUSED ? error : markUnknown(error, pendingWrite);
    }
  }

  /** Commits the transaction that compute derives from keys, and repeats both steps if one of those keys changes in between. */
  public CommitResult updateKeys(List<String> keys, Function<Map<String, Item>, Transaction> compute) throws LedgerException {
    Deadline deadline = createDeadline();
    for (int conflictCount = 0; ; deadline.sleepForBackoff(conflictCount++, "a conflict")) {
      Map<String, Item> items = getItems(keys, new ReadOptions());
      Transaction transaction = compute.apply(Collections.unmodifiableMap(items)).copyTransaction();
      int ownConditionCount = transaction.getConditionCount();
      for (String key : keys) {
        Item item = items.get(key);
        transaction = item == null ? transaction.requireKey(key, false) : transaction.requireTransactionId(key, item.transactionId);
      }
      try {
        return commitContent(transaction.encodeJson(), deadline);
      } catch (LedgerException error) {
        if (!error.hasCode("condition_failed") || !isConflict(error.getDetails(), ownConditionCount, keys, items)) {
          throw error;
        }
      }
    }
  }

  /** Returns null if the key does not exist. */
  public Item getItem(String key) throws LedgerException {
    return getItem(key, new ReadOptions());
  }

  public Item getItem(String key, ReadOptions options) throws LedgerException {
    if (key.equals(".") || key.equals("..")) {
      // OkHttp would remove such a segment from a path, even an escaped one.
      return getItems(Collections.singletonList(key), options).get(key);
    }
    Attempt result = readPath("/v1/kv/" + Codec.escapeText(key), options.asOf, options.isSessionRead, null);
    return result.response.code() == 404 ? null : new Item(result.json);
  }

  /** Returns those of the keys that exist, at one version. */
  public Map<String, Item> getItems(List<String> keys, ReadOptions options) throws LedgerException {
    JsonArray encodedKeys = new JsonArray();
    keys.forEach(key -> encodedKeys.add(Codec.checkText("key", key)));
    String body = Codec.createObject("keys", encodedKeys).toString();
    Map<String, Item> items = new LinkedHashMap<>();
    for (JsonObject item : Codec.getObjects(readPath("/v1/reads", options.asOf, options.isSessionRead, body).json, "items")) {
      items.put(Codec.getString(item, "key"), new Item(item));
    }
    return items;
  }

  /** Returns the keys under prefix, all at one version. */
  public Cursor<Item> scanItems(String prefix, ReadOptions options) {
    String path = Codec.formatPath("/v1/kv", "prefix", Codec.checkText("prefix", prefix), "reverse", options.isReverse, "keys_only", options.isKeysOnly, "limit", SCAN_PAGE_SIZE);
    return new PageCursor<>(previous -> readScanPage(path, options, previous), Item::new);
  }

  public long countKeys(String prefix, ReadOptions options) throws LedgerException {
    long keyCount = 0;
    for (JsonObject page = null; page == null || PageCursor.hasMore(page);) {
      page = readScanPage(Codec.formatPath("/v1/kv", "prefix", Codec.checkText("prefix", prefix), "reverse", options.isReverse, "count_only", true), options, page);
      keyCount += Codec.getLong(page, "count");
    }
    return keyCount;
  }

  /** Returns the writes of key, newest first. The parameter before is a transaction ID, an RFC 3339 time or null. */
  public Cursor<Event> iterateHistory(String key, String before) {
    return new PageCursor<>(previous -> {
      String bound = previous == null ? before : PageCursor.getLastField(previous, "transaction_id");
      // OkHttp would remove a segment of dots from a path. Only the path form exists in release 0.2.0.
      String path = key.equals(".") || key.equals("..") ? Codec.formatPath("/v1/history", "key", key) : "/v1/history/" + Codec.escapeText(key);
      return readPath(Codec.formatPath(path, "before", bound), null, false, null).json;
    }, json -> {
      Event event = new Event(json);
      event.writes.add(new Item(key, json, event.transactionId));
      return event;
    });
  }

  /** The parameter after is a cursor, a transaction ID or an RFC 3339 time. With null, the watch starts at its first readNext. */
  public Watch watchPrefix(String prefix, String after) {
    return watchPrefixes(Collections.singletonList(prefix), after, 0, 1);
  }

  /** Selects the keys under any of prefixes that are in the partition partitionIndex, counted from 0. */
  public Watch watchPrefixes(List<String> prefixes, String after, int partitionIndex, int partitionCount) {
    if (prefixes.isEmpty()) {
      throw new IllegalArgumentException("prefixes is empty; the empty prefix selects every key");
    }
    String path = Codec.formatPath("/v1/watch", "partition", partitionIndex == 0 && partitionCount == 1 ? null : partitionIndex + "/" + partitionCount);
    for (String prefix : prefixes) {
      path = Codec.formatPath(path, "prefix", Codec.checkText("prefix", prefix));
    }
    Watch watch = new Watch(this, path, after);
    watches.add(watch);
    return watch;
  }

  /** Returns the JSON that `ledgerkv receipt verify` checks. */
  public String getReceipt(String transactionId) throws LedgerException {
    if (!Codec.TRANSACTION_ID.matcher(transactionId).matches()) {
      throw new IllegalArgumentException("transactionId is " + transactionId + ", expected term.sequence");
    }
    return readPath("/v1/transactions/" + transactionId + "/receipt", null, false, null).text;
  }

  /** It is deletePrefixWithResult for a caller that needs only a lower bound of the count. */
  public long deletePrefix(String prefix, String confirm, String through, String startAfter) throws LedgerException {
    return deletePrefixWithResult(prefix, confirm, through, startAfter).deletedCount;
  }

  /**
   * Deletes the keys under prefix that follow startAfter, in many transactions, and may be repeated. The parameter confirm must equal prefix.
   * A key that was put after the transaction through stays, or with null one that was put after the start of the call.
   */
  public PrefixDeleteResult deletePrefixWithResult(String prefix, String confirm, String through, String startAfter) throws LedgerException {
    String scanPath = Codec.formatPath("/v1/kv", "prefix", Codec.checkText("prefix", prefix), "keys_only", true, "limit", 1);
    String lastId = through != null ? through : Codec.getTransactionId(readPath(scanPath, null, false, null).json, "read_at");
    JsonObject body = Codec.createObject("prefix", prefix, "confirm", confirm, "through", lastId, "start_after", startAfter == null ? "" : startAfter);
    boolean isLowerBound = false;
    String ledgerId = transport.getLedgerId();
    for (long deletedCount = 0; ;) {
      Request request = new Request(Request.Kind.WRITE, "/v1/delete-prefix", body.toString());
      JsonObject page;
      try {
        page = sendChange(request);
      } catch (LedgerException error) {
        // The outcome covers the call. An attempt without a response may have deleted the keys before a protected one.
        throw deletedCount > 0 || isLowerBound || request.attemptCount > 1 && error.hasCode("rule_violated") ? error.withOutcome(Outcome.UNKNOWN) : error;
      }
      String previousId = ledgerId;
      ledgerId = transport.getLedgerId();
      if (previousId != null && !previousId.equals(ledgerId)) {
        // A successor may lack the deletes of the earlier pages.
        body.addProperty("start_after", startAfter == null ? "" : startAfter);
        deletedCount = 0;
        isLowerBound = true;
        continue;
      }
      isLowerBound |= request.attemptCount > 1;
      deletedCount += Codec.getLong(page, "deleted_count");
      if (!Codec.isTrue(page, "has_more")) {
        return new PrefixDeleteResult(deletedCount, isLowerBound);
      }
      body.addProperty("start_after", Codec.getString(page, "next_start_after"));
    }
  }

  /** It needs the right admin or audit on every key. */
  public Retention getRetention() throws LedgerException {
    return new Retention(readPath("/v1/retention", null, false, null).json);
  }

  /**
   * Sets the policy of prefix, or removes it if seconds is 0, and may be repeated. The parameter transactionId is that of the
   * last getRetention. The parameter confirm must equal prefix if the policy is new or shorter, and may otherwise be null.
   */
  public String putRetention(String prefix, long seconds, String confirm, String transactionId) throws LedgerException {
    JsonObject body = Codec.createObject("prefix", Codec.checkText("prefix", prefix), "seconds", seconds, "confirm", confirm == null ? "" : confirm);
    if (transactionId != null) {
      body.addProperty("transaction_id", transactionId);
    }
    Request request = new Request(Request.Kind.WRITE, "/v1/retention", body.toString());
    request.method = "PUT";
    return Codec.getTransactionId(sendChange(request), "transaction_id");
  }

  /** Ends every running call with the code canceled, and closes every watch. */
  @Override
  public void close() {
    isClosed = true;
    new ArrayList<>(watches).forEach(Watch::close);
    transport.closeTransport();
  }

  /** Returns the URLs in use, which follow the cluster's members. */
  public List<String> getEndpoints() {
    return transport.members.endpoints.stream().map(endpoint -> endpoint.url).collect(Collectors.toList());
  }

  /** Returns whether one of keys has changed since items were read. The conditions of compute precede those on keys, and can fail for that reason too. */
  private boolean isConflict(JsonObject refusal, int ownConditionCount, List<String> keys, Map<String, Item> items) throws LedgerException {
    List<JsonObject> failures = Codec.listFailures(refusal);
    if (Codec.getLong(refusal, "condition_index") >= ownConditionCount) {
      return true;
    } else if (Codec.isTrue(refusal, "failures_complete") && !failures.isEmpty()) {
      return Codec.getLong(failures.get(failures.size() - 1), "index") >= ownConditionCount;
    }
    Map<String, Item> current = getItems(keys, new ReadOptions());
    return !current.keySet().equals(items.keySet()) || current.values().stream().anyMatch(item -> !item.transactionId.equals(items.get(item.key).transactionId));
  }

  private Deadline createDeadline() {
    return new Deadline(timeoutMs, () -> isClosed);
  }

  private CommitResult commitContent(JsonObject content, Deadline deadline) throws LedgerException {
    long number;
    try {
      number = session.acquireId(content, transport.getClusterTimeMs(deadline), deadline);
    } catch (LedgerException error) {
      throw error.withOutcome(Outcome.NOT_SUBMITTED);
    }
    try {
      return sendWrite(content.toString(), deadline);
    } finally {
      session.releaseId(number);
    }
  }

  private CommitResult sendWrite(String body, Deadline deadline) throws LedgerException {
    try {
      return CommitResult.decodeResponse(transport.sendRequest(new Request(Request.Kind.WRITE, "/v1/transactions", body), deadline).json);
    } catch (LedgerException error) {
      throw error.outcome == null || error.outcome == Outcome.UNKNOWN ? markUnknown(error, body) : error;
    }
  }

  /** Sends a change that needs no request ID. */
  private JsonObject sendChange(Request request) throws LedgerException {
    Deadline deadline = createDeadline();
    transport.getClusterTimeMs(deadline);
    return transport.sendRequest(request, deadline).json;
  }

  private static LedgerException markUnknown(LedgerException error, String pendingWrite) {
    error.pendingWrite = pendingWrite;
    return error.withOutcome(Outcome.UNKNOWN);
  }

  private Attempt readPath(String path, String asOf, boolean isSessionRead, String body) throws LedgerException {
    String sessionPath = isSessionRead && asOf == null ? Codec.formatPath(path, "consistency", "session", "min_transaction_id", transport.getSessionToken()) : path;
    return transport.sendRequest(new Request(Request.Kind.READ, Codec.formatPath(sessionPath, "as_of", asOf), body), createDeadline());
  }

  private JsonObject readScanPage(String path, ReadOptions options, JsonObject previous) throws LedgerException {
    String asOf = previous == null ? options.asOf : Codec.getTransactionId(previous, "read_at");
    String startAfter = options.startAfter;
    if (previous != null) {
      startAfter = previous.has("next_start_after") ? Codec.getString(previous, "next_start_after") : PageCursor.getLastField(previous, "key");
    }
    return readPath(Codec.formatPath(path, "start_after", startAfter, "end_before", options.endBefore), asOf, options.isSessionRead, null).json;
  }
}

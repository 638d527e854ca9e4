package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The items of a scan or a history, one page at a time. */
final class PageCursor<T> implements Cursor<T> {
  /** A function that can fail. */
  interface Step<R> {
    R applyStep(JsonObject json) throws LedgerException;
  }

  private final Step<JsonObject> readPage;
  private final Step<T> decodeItem;
  private final Deque<JsonObject> items = new ArrayDeque<>();
  private JsonObject page;

  /** The step readPage takes the previous page, or null. */
  PageCursor(Step<JsonObject> readPage, Step<T> decodeItem) {
    this.readPage = readPage;
    this.decodeItem = decodeItem;
  }

  static boolean hasMore(JsonObject json) {
    return Codec.isTrue(json, "has_more");
  }

  static String getLastField(JsonObject json, String name) throws LedgerException {
    List<JsonObject> objects = Codec.getObjects(json, "items");
    return Codec.getString(objects.isEmpty() ? new JsonObject() : objects.get(objects.size() - 1), name);
  }

  @Override
  public T readNext() throws LedgerException {
    while (items.isEmpty()) {
      if (page != null && page.has("incomplete")) {
        throw new LedgerException("history_unavailable", Codec.getString(page, "incomplete"));
      } else if (page != null && !hasMore(page)) {
        return null;
      }
      JsonObject next = readPage.applyStep(page);
      items.addAll(Codec.getObjects(next, "items"));
      page = next;
    }
    T item = decodeItem.applyStep(items.getFirst());
    items.removeFirst();
    return item;
  }
}

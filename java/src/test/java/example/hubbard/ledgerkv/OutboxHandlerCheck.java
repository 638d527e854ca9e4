package example.hubbard.ledgerkv;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.ArrayList;
import java.util.List;

/** Calls an outbox from its own handler. Its arguments are an endpoint that commits every transaction, and an empty directory. */
public final class OutboxHandlerCheck {
  private OutboxHandlerCheck() {}

  public static void main(String[] arguments) throws IOException {
    ClientOptions options = new ClientOptions();
    options.endpoints.add(arguments[0]);
    Path directory = Paths.get(arguments[1]);
    List<String> steps = new ArrayList<>();
    try (Client client = new Client(options)) {
      Outbox outbox = new Outbox(client, directory);
      outbox.appendTransaction(new Transaction().deleteKey("key"), "");
      outbox.runSender(result -> {
        try {
          try {
            outbox.flushEntries(inner -> steps.add("inner result"));
          } catch (IllegalStateException refusal) {
            steps.add("refused flush");
          }
          outbox.close();
          outbox.appendTransaction(new Transaction().deleteKey("report"), "");
        } catch (IOException cause) {
          throw new UncheckedIOException(cause);
        }
      });
      try (Outbox reopened = new Outbox(client, directory)) {
        steps.add(reopened.getStatus().pendingCount + " of " + reopened.getStatus().lastSequence + " pending");
      }
    }
    if (!steps.toString().equals("[refused flush, 1 of 2 pending]")) {
      throw new AssertionError("the steps are " + steps + ", expected a refused flush, and 1 of 2 entries pending");
    }
  }
}

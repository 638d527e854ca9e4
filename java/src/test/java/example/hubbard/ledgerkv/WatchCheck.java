package example.hubbard.ledgerkv;

import java.io.IOException;

/** Leaves a watch open when it closes its client, and then runs until its input ends. Its argument is an endpoint that sends one event. */
public final class WatchCheck {
  private WatchCheck() {}

  public static void main(String[] arguments) throws IOException {
    ClientOptions options = new ClientOptions();
    options.endpoints.add(arguments[0]);
    Client client = new Client(options);
    try {
      client.watchPrefix(null, null);
      System.out.println("a null prefix is accepted");
    } catch (NullPointerException refusal) {
      System.out.println("a null " + refusal.getMessage() + " is refused");
    }
    Watch watch = client.watchPrefix("", "2.1@abcd");
    System.out.println(watch.getCursor());
    watch.readNext();
    client.close();
    System.in.read();
    System.out.println(watch.getCursor());
  }
}

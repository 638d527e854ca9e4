package example.hubbard.ledgerkv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Pattern;
import okhttp3.HttpUrl;

/** What a client has learned about its cluster. Its lists are replaced, and never changed. */
final class Discovered {
  static final int MAX_ADDRESS_COUNT = 64;
  private static final Pattern ADDRESS = Pattern.compile("([\\w.-]{1,253}|\\[[0-9A-Fa-f:.]{1,45}]):[0-9]{1,5}");

  volatile String ledgerId;
  long revision;
  /** It is empty until a node has listed the address at which this client reached it. */
  List<String> addresses = Collections.emptyList();
  /** The members of a successor, which a client without addresses tries after its configured endpoints, until either answers. */
  List<String> candidateAddresses = Collections.emptyList();
  List<Long> removedIds = Collections.emptyList();
  volatile Announcement announcement;
  /** The ledgers that the client has left, oldest first. */
  List<String> predecessorIds = Collections.emptyList();

  /** Returns the sorted addresses of text, which separates them by spaces, or none if one is malformed or they are too many. */
  static List<String> parseAddresses(String text) {
    List<String> addresses = new ArrayList<>(new TreeSet<>(Arrays.asList(text.trim().split(" "))));
    boolean isValid = addresses.stream().allMatch(address -> ADDRESS.matcher(address).matches() && HttpUrl.parse("http://" + address) != null);
    return isValid && addresses.size() <= MAX_ADDRESS_COUNT ? addresses : Collections.emptyList();
  }
}

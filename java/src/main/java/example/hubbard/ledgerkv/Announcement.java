package example.hubbard.ledgerkv;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The value of the header Ledger-Succession. */
final class Announcement {
  private static final Pattern FORMAT = Pattern.compile("([0-9]{1,18}) ([A-Za-z0-9+/]{43}=) ?(.*)");

  final String text;
  final long version;
  final String publicKey;
  final List<String> standbyAddresses;

  private Announcement(Matcher fields) {
    text = fields.group();
    version = Long.parseLong(fields.group(1));
    publicKey = fields.group(2);
    standbyAddresses = Discovered.parseAddresses(fields.group(3));
  }

  /** Returns null if text is null or malformed. */
  static Announcement parseText(String text) {
    Matcher fields = FORMAT.matcher(String.valueOf(text));
    return fields.matches() ? new Announcement(fields) : null;
  }
}

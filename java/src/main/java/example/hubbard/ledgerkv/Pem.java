package example.hubbard.ledgerkv;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads PEM files as editors save them and shells concatenate them. */
final class Pem {
  static final String CERTIFICATE_BEGIN = "-----BEGIN CERTIFICATE-----";
  /** PEM is ASCII, so these are byte order marks, the high bytes of UTF-16, and the Ctrl-Z that the Windows copy command appends. */
  private static final Pattern IGNORED = Pattern.compile("[^\\x01-\\x19\\x1b-\\x7f]");
  private static final String BOUNDARY_TEXT = "(BEGIN|END) ((TRUSTED|X509|RSA|EC|ENCRYPTED) )?(CERTIFICATE|PRIVATE KEY)";
  /** It also matches a boundary that has lost a part, but not its words within other text. */
  private static final Pattern BOUNDARY = Pattern.compile(String.format("--%1$s|\\b%1$s--|^\\W*%1$s\\W*($|MII)|^-----BEGIN$", BOUNDARY_TEXT));
  private static final int DER_LENGTH_MASK = 0x7f;

  private Pem() {}

  /** Throws for a damaged block, which the platform may skip. Lines that start with # and text between blocks are ignored. */
  static List<String> splitBlocks(String text, String fileName) throws IOException {
    List<String> blocks = new ArrayList<>();
    List<String> blockLines = new ArrayList<>();
    for (String untrimmed : IGNORED.matcher(text).replaceAll("").replace("----------BEGIN", "-----\n-----BEGIN").split("[\r\n]")) {
      String line = untrimmed.trim();
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      if (blockLines.isEmpty() && line.startsWith("-----BEGIN ")) {
        blockLines.add(line);
      } else if (!blockLines.isEmpty() && line.startsWith("-----") || BOUNDARY.matcher(line).find()) {
        if (!isCompleteBlock(blockLines, line)) {
          throw new IOException(fileName + ": PEM block " + (blocks.size() + 1) + " is damaged: expected a BEGIN line, complete base64 data and a matching END line");
        }
        blocks.add(String.join("\n", blockLines) + "\n" + line + "\n");
        blockLines.clear();
      } else if (!blockLines.isEmpty()) {
        blockLines.add(line);
      }
    }
    if (!blockLines.isEmpty()) {
      throw new IOException(fileName + ": PEM block " + (blocks.size() + 1) + " is damaged: it has no END line");
    }
    return blocks;
  }

  private static boolean isCompleteBlock(List<String> lines, String endLine) {
    if (lines.size() < 2 || !endLine.equals(lines.get(0).replaceFirst("BEGIN", "END")) || !endLine.endsWith("-----")) {
      return false;
    }
    String base64 = lines.stream().skip(1).filter(line -> !line.contains(":")).collect(Collectors.joining()).replaceAll("\\s", "");
    byte[] encoded;
    try {
      encoded = Base64.getDecoder().decode(base64);
    } catch (IllegalArgumentException malformed) {
      return false;
    }
    return base64.length() % 4 == 0 && (!lines.get(0).equals(CERTIFICATE_BEGIN) || hasDeclaredLength(encoded));
  }

  /** A certificate has over 127 bytes, so its DER length is in the long form. */
  private static boolean hasDeclaredLength(byte[] encoded) {
    if (encoded.length < 2) {
      return false;
    }
    int headerSize = 2 + (encoded[1] & DER_LENGTH_MASK);
    return new BigInteger(1, Arrays.copyOfRange(encoded, 2, headerSize)).equals(BigInteger.valueOf(encoded.length - headerSize));
  }
}

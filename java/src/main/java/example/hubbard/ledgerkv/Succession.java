package example.hubbard.ledgerkv;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import okio.Buffer;
import okio.ByteString;

/** Says that another ledger has replaced the client's. */
public final class Succession {
  private static final Pattern STATEMENT =
      Pattern.compile("([A-Za-z0-9+/]{86}==) (ledgerkv-succession-v1 ([0-9a-f]{32}) ([0-9a-f]{32}) ([0-9]{1,20}\\.[0-9]{1,20}) [0-9a-f]{64} (.+))");
  /** The algorithm and the length that X.509 puts before an Ed25519 key. */
  private static final ByteString PUBLIC_KEY_PREFIX = ByteString.decodeHex("302a300506032b6570032100");

  public final String predecessorId;
  public final String successorId;
  /** Any later transaction of the predecessor is lost, even if it was reported as committed. */
  public final String lastKeptTransactionId;
  public final List<String> addresses;

  private Succession(Matcher statement) {
    predecessorId = statement.group(3);
    successorId = statement.group(4);
    lastKeptTransactionId = statement.group(5);
    addresses = Discovered.parseAddresses(statement.group(6));
  }

  /** Returns null unless publicKey has signed a successor of the ledger predecessorId. */
  static Succession openStatement(String signed, String publicKey, String predecessorId) {
    Matcher statement = STATEMENT.matcher(signed);
    if (!statement.matches() || !statement.group(3).equals(predecessorId) || statement.group(4).equals(predecessorId)) {
      return null;
    }
    try {
      byte[] encodedKey = new Buffer().write(PUBLIC_KEY_PREFIX).write(Base64.getDecoder().decode(publicKey)).readByteArray();
      Signature verifier = Signature.getInstance("Ed25519");
      verifier.initVerify(KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(encodedKey)));
      verifier.update(statement.group(2).getBytes(StandardCharsets.UTF_8));
      Succession succession = new Succession(statement);
      return verifier.verify(Base64.getDecoder().decode(statement.group(1))) && !succession.addresses.isEmpty() ? succession : null;
    } catch (NoSuchAlgorithmException cause) {
      Logger.getLogger("ledgerkv").severe("cannot follow a successor of ledger " + predecessorId + ", because no security provider has Ed25519");
      return null;
    } catch (GeneralSecurityException malformed) {
      return null;
    }
  }
}

package example.hubbard.ledgerkv;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import okhttp3.Dns;
import okio.BufferedSource;
import okio.ByteString;
import okio.Okio;

/** How to reach a cluster. A client reads the fields when it is created. */
public final class ClientOptions {
  /** The URLs of the nodes, or of proxies before them. */
  public List<String> endpoints = new ArrayList<>();
  /** The nearest of endpoints. The default is a random one. */
  public String preferredEndpoint;
  /** Without it, the client keeps to the first ledger that answers. */
  public String ledgerId;
  public String token;
  /** These three are PEM. Without authorities, the platform's apply. */
  public String authorities;
  public String certificate;
  public String key;
  /** The ledger shows it in each record of this client. */
  public String name = "java";
  /** It bounds a call, a page or a batch with all of its retries. */
  public Duration timeout = Duration.ofSeconds(10);
  /** An attempt fails after this long without a byte. */
  public Duration attemptTimeout = Duration.ofSeconds(5);
  /** With false, the client uses only endpoints, and follows no successor. */
  public boolean discoverMembers = true;
  /** It keeps the discovered members and any successor across restarts. */
  public Path membersFile;
  /** An idle client asks for the members this often. */
  public Duration discoveryInterval = Duration.ofSeconds(30);
  /** It is called on another thread when the client has begun to follow a promoted standby or a restored cluster. */
  public Consumer<Succession> onSuccession;
  public Dns resolver = Dns.SYSTEM;

  /** Reads a directory that `ledgerkv principal add` wrote. Each file is optional. */
  public static ClientOptions loadCredentials(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new NoSuchFileException(directory.toString(), null, "expected a credentials directory");
    }
    ClientOptions options = new ClientOptions();
    String endpointList = readText(directory.resolve("endpoints"));
    if (endpointList != null) {
      options.endpoints.addAll(Arrays.asList(endpointList.split("[\\s,]+")));
    }
    options.ledgerId = readText(directory.resolve("ledger_id"));
    options.token = readText(directory.resolve("token"));
    options.authorities = readPem(directory.resolve("ca.crt"));
    options.certificate = readPem(directory.resolve("client.crt"));
    options.key = readPem(directory.resolve("client.key"));
    options.membersFile = directory.resolve("discovered.json");
    return options;
  }

  /** Latin-1 preserves every byte, since the parts of a concatenated file may differ in their encoding. */
  private static String readPem(Path path) throws IOException {
    String text = readText(path, StandardCharsets.ISO_8859_1);
    return text == null ? null : String.join("", Pem.splitBlocks(text, path.toString()));
  }

  private static String readText(Path path) throws IOException {
    return readText(path, null);
  }

  /** Without a charset, it accepts the byte order marks and UTF-16 that Windows programs write. */
  private static String readText(Path path, Charset charset) throws IOException {
    try (BufferedSource source = Okio.buffer(Okio.source(path))) {
      ByteString content = source.readByteString();
      boolean isUtf16 = content.startsWith(ByteString.decodeHex("fffe")) || content.startsWith(ByteString.decodeHex("feff"));
      Charset encoding = charset != null ? charset : isUtf16 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8;
      String text = encoding.newDecoder().decode(content.asByteBuffer()).toString().replaceFirst("^\\uFEFF", "").trim();
      if (text.isEmpty()) {
        throw new IOException(path + " is empty");
      }
      return text;
    } catch (NoSuchFileException absent) {
      return null;
    } catch (CharacterCodingException cause) {
      throw new IOException(path + " is not UTF-8", cause);
    }
  }
}

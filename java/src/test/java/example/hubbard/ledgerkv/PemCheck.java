package example.hubbard.ledgerkv;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.Base64;

/** Parses each line of a file as the base64 of a PEM file, and prints its blocks or its error as one line of JSON. */
public final class PemCheck {
  private PemCheck() {}

  public static void main(String[] arguments) throws IOException {
    for (String line : Files.readAllLines(Paths.get(arguments[0]))) {
      String text = new String(Base64.getDecoder().decode(line), StandardCharsets.ISO_8859_1);
      JsonObject result = new JsonObject();
      try {
        result.addProperty("blocks", String.join("", Pem.splitBlocks(text, "ca.crt")));
      } catch (IOException failure) {
        result.addProperty("error", failure.getMessage());
      }
      System.out.println(result);
    }
  }
}

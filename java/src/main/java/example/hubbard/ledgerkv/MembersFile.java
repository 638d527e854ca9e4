package example.hubbard.ledgerkv;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import java.util.logging.Logger;
import okio.ByteString;

/** Keeps the discovered members across restarts, for each list of configured endpoints. A failure is only a warning. */
final class MembersFile {
  private static final int FORMAT_VERSION = 1;
  private static final Gson GSON = new Gson();

  private final Path path;
  private final List<String> endpoints;

  MembersFile(Path path, List<String> endpoints) {
    this.path = path.toAbsolutePath();
    this.endpoints = new ArrayList<>(new TreeSet<>(endpoints));
  }

  /** Returns null if the file is absent or does not apply. */
  Discovered loadMembers() {
    try {
      JsonObject json = readJson(path);
      if (hasOtherEndpoints(json)) {
        json = readJson(getDisplacedPath(endpoints));
      }
      Discovered saved = new Discovered();
      saved.ledgerId = Codec.getString(json, "ledger_id");
      if (Codec.getLong(json, "format_version") != FORMAT_VERSION || !saved.ledgerId.matches("[0-9a-f]+")) {
        throw new IOException("expected format_version " + FORMAT_VERSION + " and a hexadecimal ledger_id");
      }
      saved.revision = Codec.getLong(json, "revision");
      saved.addresses = Discovered.parseAddresses(String.join(" ", decodeList(json.get("addresses"), String[].class)));
      saved.candidateAddresses = Discovered.parseAddresses(String.join(" ", decodeList(json.get("candidate_addresses"), String[].class)));
      saved.removedIds = decodeList(json.get("removed_ids"), Long[].class);
      saved.announcement = Announcement.parseText(Codec.getOptionalString(json, "succession"));
      saved.predecessorIds = decodeList(json.get("predecessor_ids"), String[].class);
      return decodeList(json.get("endpoints"), String[].class).equals(endpoints) ? saved : null;
    } catch (NoSuchFileException absent) {
      return null;
    } catch (IOException | JsonParseException cause) {
      Logger.getLogger("ledgerkv").warning("ignoring the saved members in " + path + ": " + cause);
      return null;
    }
  }

  void saveMembers(Discovered discovered) {
    // Another process with this file may already have followed a successor.
    Discovered saved = loadMembers();
    if (saved != null && saved.predecessorIds.contains(discovered.ledgerId)) {
      return;
    }
    JsonObject json = Codec.createObject("format_version", FORMAT_VERSION, "endpoints", GSON.toJsonTree(endpoints), "ledger_id", discovered.ledgerId,
        "revision", discovered.revision, "addresses", GSON.toJsonTree(discovered.addresses), "removed_ids", GSON.toJsonTree(discovered.removedIds));
    if (!discovered.candidateAddresses.isEmpty()) {
      json.add("candidate_addresses", GSON.toJsonTree(discovered.candidateAddresses));
    }
    if (discovered.announcement != null) {
      json.addProperty("succession", discovered.announcement.text);
      json.add("predecessor_ids", GSON.toJsonTree(discovered.predecessorIds));
    }
    try {
      JsonObject stored = readJson(path);
      if (hasOtherEndpoints(stored)) {
        writeJson(getDisplacedPath(decodeList(stored.get("endpoints"), String[].class)), stored);
      }
    } catch (IOException | JsonParseException ignored) {
      // An absent or damaged file has nothing to keep.
    }
    writeJson(path, json);
  }

  private boolean hasOtherEndpoints(JsonObject json) {
    return json.has("endpoints") && !decodeList(json.get("endpoints"), String[].class).equals(endpoints);
  }

  /** A program with other endpoints moves the content of the file there before it saves its own. */
  private Path getDisplacedPath(List<String> owner) {
    return path.resolveSibling(path.getFileName() + "." + ByteString.encodeUtf8(String.join("\n", owner)).sha256().substring(0, 4).hex());
  }

  private static JsonObject readJson(Path source) throws IOException {
    return Codec.parseObject(new String(Files.readAllBytes(source), StandardCharsets.UTF_8));
  }

  private static void writeJson(Path path, JsonObject json) {
    Path temporaryPath = path.resolveSibling(path.getFileName() + "." + UUID.randomUUID());
    try {
      try (FileOutputStream temporary = new FileOutputStream(temporaryPath.toFile())) {
        temporary.write((json + "\n").getBytes(StandardCharsets.UTF_8));
        temporary.getFD().sync();
      }
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
      OutboxFile.syncDirectory(path.getParent());
    } catch (IOException cause) {
      temporaryPath.toFile().delete();
      Logger.getLogger("ledgerkv").warning("cannot save the discovered members, so a restart will use the earlier endpoints: " + cause);
    }
  }

  private static <T> List<T> decodeList(JsonElement json, Class<T[]> type) {
    T[] elements = GSON.fromJson(json, type);
    return elements == null ? Collections.emptyList() : Arrays.asList(elements);
  }
}

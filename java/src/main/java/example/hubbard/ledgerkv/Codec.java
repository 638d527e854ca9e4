package example.hubbard.ledgerkv;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;

/** Reads and writes the JSON and the URLs of the HTTP API. */
final class Codec {
  static final Pattern TRANSACTION_ID = Pattern.compile("[0-9]{1,20}\\.[0-9]{1,18}");

  private Codec() {}

  /** Refuses a lone surrogate, which Java would encode as a question mark. */
  static String checkText(String name, String text) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(Objects.requireNonNull(text, name))) {
      throw new IllegalArgumentException(name + " has a lone surrogate, expected valid Unicode");
    }
    return text;
  }

  /** Takes names and values in turn. A value is a number, a JsonElement or a string. */
  static JsonObject createObject(Object... fields) {
    JsonObject json = new JsonObject();
    for (int index = 0; index < fields.length; index += 2) {
      String name = (String) fields[index];
      Object value = fields[index + 1];
      if (value instanceof Number) {
        json.addProperty(name, (Number) value);
      } else if (value instanceof JsonElement) {
        json.add(name, (JsonElement) value);
      } else {
        json.addProperty(name, (String) value);
      }
    }
    return json;
  }

  static String escapeText(String text) {
    StringBuilder escaped = new StringBuilder();
    for (byte unit : checkText("key", text).getBytes(StandardCharsets.UTF_8)) {
      escaped.append(unit > 0 && Character.isLetterOrDigit(unit) ? String.valueOf((char) unit) : String.format(Locale.ROOT, "%%%02X", unit));
    }
    return escaped.toString();
  }

  /** Appends names and values in turn, except those whose value is null or false. */
  static String formatPath(String path, Object... parameters) {
    StringBuilder result = new StringBuilder(path);
    for (int index = 0; index < parameters.length; index += 2) {
      Object value = parameters[index + 1];
      if (value != null && !Boolean.FALSE.equals(value)) {
        result.append(result.indexOf("?") < 0 ? '?' : '&').append(parameters[index]).append('=').append(escapeText(value.toString()));
      }
    }
    return result.toString();
  }

  /** Returns an empty object unless text is a JSON object. */
  static JsonObject parseObject(String text) {
    try {
      JsonElement json = JsonParser.parseString(text);
      return json.isJsonObject() ? json.getAsJsonObject() : new JsonObject();
    } catch (JsonParseException malformed) {
      return new JsonObject();
    }
  }

  static LedgerException createFieldError(String name, String expected) {
    return new LedgerException("invalid_response", "the field " + name + " is missing or malformed, expected " + expected);
  }

  static JsonObject getObject(JsonObject json, String name) {
    return json.get(name) instanceof JsonObject ? json.getAsJsonObject(name) : new JsonObject();
  }

  static List<JsonObject> getObjects(JsonObject json, String name) throws LedgerException {
    if (!(json.get(name) instanceof JsonArray)) {
      throw createFieldError(name, "an array");
    }
    List<JsonObject> objects = new ArrayList<>();
    json.getAsJsonArray(name).forEach(element -> objects.add(element.isJsonObject() ? element.getAsJsonObject() : new JsonObject()));
    return objects;
  }

  /** Returns the text of a string, a number or a Boolean, and otherwise an empty string. */
  static String getOptionalString(JsonObject json, String name) {
    return json.has(name) && json.get(name).isJsonPrimitive() ? json.get(name).getAsString() : "";
  }

  static String getString(JsonObject json, String name) throws LedgerException {
    if (!json.has(name) || !json.get(name).isJsonPrimitive()) {
      throw createFieldError(name, "a string");
    }
    return json.get(name).getAsString();
  }

  static boolean isTrue(JsonObject json, String name) {
    return getOptionalString(json, name).equals("true");
  }

  static long getLong(JsonObject json, String name) throws LedgerException {
    try {
      return Long.parseLong(getString(json, name));
    } catch (NumberFormatException malformed) {
      throw createFieldError(name, "an integer");
    }
  }

  static String getTransactionId(JsonObject json, String name) throws LedgerException {
    String id = getString(json, name);
    if (!TRANSACTION_ID.matcher(id).matches()) {
      throw createFieldError(name, "term.sequence");
    }
    return id;
  }

  /** Returns the IDs that a response or an event shows to be committed. A node without read_at in a refusal names only those of its failures. */
  static List<String> listCommittedIds(JsonObject json) {
    JsonObject error = getObject(json, "error");
    List<String> ids = new ArrayList<>();
    ids.add(getOptionalString(json, "read_at"));
    ids.add(getOptionalString(error, "transaction_id"));
    if (!json.has("error") && (!json.has("status") || getOptionalString(json, "status").equals("committed"))) {
      ids.add(getOptionalString(json, "transaction_id"));
    }
    listFailures(error).forEach(failure -> ids.add(getOptionalString(failure, "transaction_id")));
    ids.removeIf(id -> !TRANSACTION_ID.matcher(id).matches());
    return ids;
  }

  static List<JsonObject> listFailures(JsonObject error) {
    try {
      return error.has("failures") ? getObjects(error, "failures") : new ArrayList<>();
    } catch (LedgerException malformed) {
      return new ArrayList<>();
    }
  }

  /** The term comes first, because a successor continues in a higher term from a version that can be lower. */
  static boolean isLaterId(String id, String other) {
    String[] numbers = id.split("\\.");
    String[] otherNumbers = other.split("\\.");
    int termOrder = new BigInteger(numbers[0]).compareTo(new BigInteger(otherNumbers[0]));
    return termOrder > 0 || termOrder == 0 && Long.parseLong(numbers[1]) > Long.parseLong(otherNumbers[1]);
  }

  /** Returns null unless json is an error of a node. Its outcome is set only if it is final for every attempt. */
  static LedgerException decodeError(JsonObject json) {
    JsonObject details = getObject(json, "error");
    if (!details.has("code")) {
      return null;
    }
    LedgerException error = new LedgerException(getOptionalString(details, "code"), getOptionalString(details, "message"), details);
    return getOptionalString(json, "outcome").equals("refused") && !mayBeAltered(error) ? error.withOutcome(Outcome.REFUSED) : error;
  }

  /** A proxy may have altered one attempt, so only a rejection of the content holds for the others too. */
  static boolean mayBeAltered(LedgerException error) {
    return error.hasCode("invalid_request", "too_large") && !getOptionalString(error.getDetails(), "part").equals("content");
  }
}

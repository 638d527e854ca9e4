package example.hubbard.ledgerkv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import okhttp3.Headers;
import okhttp3.OkHttpClient;

/** Knows the client's ledger, and the endpoints of its present members. docs/internals/clients.md has the rules. */
final class Members {
  private static final Pattern ADVERTISEMENT = Pattern.compile("(([0-9]{1,18})\\.[0-9a-z]{1,32}) (.+?)(?: removed=((?:[0-9]{1,18},?+){1,256}))?");

  /** It is null if the client discovers nothing. */
  final String scheme;
  /** The preferred one is first. The list is replaced, and never changed. */
  volatile List<Endpoint> endpoints;
  private final OkHttpClient template;
  private final List<Endpoint> configured = new ArrayList<>();
  private final MembersFile file;
  private volatile Discovered discovered = new Discovered();
  private List<Endpoint> members = Collections.emptyList();
  private List<Endpoint> candidates = Collections.emptyList();
  /** A configured endpoint that is in use although it is no member. There is at most one, so that dead addresses cannot occupy every attempt of a call. */
  private Endpoint fallback;
  private int fallbackCount;

  Members(List<String> urls, ClientOptions options, OkHttpClient template) {
    this.template = template;
    urls.forEach(url -> configured.add(new Endpoint(url, template, options.token != null, null)));
    endpoints = configured;
    discovered.ledgerId = options.ledgerId;
    // Without TLS, nothing would authenticate an address before it receives the token.
    boolean isTls = configured.stream().allMatch(Endpoint::usesTls);
    boolean isPlain = options.token == null && configured.stream().noneMatch(Endpoint::usesTls);
    scheme = options.discoverMembers && (isTls || isPlain) ? isTls ? "https://" : "http://" : null;
    file = scheme == null || options.membersFile == null ? null : new MembersFile(options.membersFile, urls);
    Discovered saved = file == null ? null : file.loadMembers();
    if (saved != null && (options.ledgerId == null || options.ledgerId.equals(saved.ledgerId) || saved.predecessorIds.contains(options.ledgerId))) {
      applyDiscovered(saved);
    }
  }

  String getLedgerId() {
    return discovered.ledgerId;
  }

  List<String> getPredecessorIds() {
    return discovered.predecessorIds;
  }

  Announcement getAnnouncement() {
    return discovered.announcement;
  }

  /** Keeps the client to the first ledger that answers. */
  synchronized void bindLedger(String ledgerId) {
    if (discovered.ledgerId == null) {
      discovered.ledgerId = ledgerId;
    }
  }

  /** The headers are those of a response from source for the ledger ledgerId. */
  void recordAdvertisement(Endpoint source, String ledgerId, Headers headers) {
    Matcher fields = ADVERTISEMENT.matcher(String.valueOf(headers.get("Ledger-Members")));
    if (scheme != null && ledgerId != null && fields.matches()) {
      applyAdvertisement(source, ledgerId, fields, Announcement.parseText(headers.get("Ledger-Succession")));
    }
  }

  /** Tries the other configured endpoints in turn while every member fails. The name of one may lead to the present members. */
  synchronized void recordFailure(Endpoint source) {
    source.hasFailed = true;
    if (members.isEmpty() || fallback != null && fallback != source) {
      return;
    }
    List<Endpoint> unlisted = new ArrayList<>(configured);
    unlisted.removeAll(members);
    Endpoint next = unlisted.isEmpty() || members.stream().anyMatch(member -> !member.hasFailed) ? null : unlisted.get(Math.floorMod(fallbackCount++, unlisted.size()));
    if (next != fallback) {
      fallback = next;
      updateEndpoints();
    }
  }

  /** Returns null unless the announced key has signed a successor of the present ledger. The file is saved before any request goes there. */
  synchronized Succession adoptSuccessor(String signed, String sourceUrl, String sourceLedgerId) {
    Succession succession = discovered.announcement == null ? null : Succession.openStatement(signed, discovered.announcement.publicKey, discovered.ledgerId);
    if (succession == null || discovered.predecessorIds.contains(succession.successorId)) {
      return null;
    }
    // A client that reaches no member directly may not reach those of the successor either. They are only candidates,
    // and not even that if its proxy has answered for them.
    boolean keepsProxy = members.isEmpty() && !succession.predecessorId.equals(sourceLedgerId) && configured.stream().anyMatch(endpoint -> endpoint.url.equals(sourceUrl));
    Discovered next = new Discovered();
    next.ledgerId = succession.successorId;
    next.addresses = members.isEmpty() ? Collections.emptyList() : succession.addresses;
    next.candidateAddresses = members.isEmpty() && !keepsProxy ? succession.addresses : Collections.emptyList();
    next.announcement = Announcement.parseText("0 " + discovered.announcement.publicKey);
    next.predecessorIds = new ArrayList<>(discovered.predecessorIds);
    next.predecessorIds.add(succession.predecessorId);
    if (file != null) {
      file.saveMembers(next);
    }
    closeIdleConnections();
    configured.forEach(endpoint -> endpoint.membersTag = "0");
    // The discovered endpoints require the certificates of the predecessor.
    members = Collections.emptyList();
    candidates = Collections.emptyList();
    fallback = null;
    applyDiscovered(next);
    return succession;
  }

  synchronized void closeIdleConnections() {
    streamKnownEndpoints().forEach(Endpoint::closeIdleConnections);
  }

  private synchronized void applyAdvertisement(Endpoint source, String ledgerId, Matcher fields, Announcement announced) {
    String tag = fields.group(1);
    long revision = Long.parseLong(fields.group(2));
    List<String> addresses = Discovered.parseAddresses(fields.group(3));
    if (!ledgerId.equals(discovered.ledgerId) || addresses.isEmpty()) {
      return;
    }
    source.membersTag = tag;
    boolean isChanged = announced != null && (discovered.announcement == null || announced.version > discovered.announcement.version);
    if (isChanged) {
      discovered.announcement = announced;
    }
    // A source that is not in its own list is a proxy or a translated address, so the list may be unreachable.
    if (revision >= discovered.revision && (!members.isEmpty() || addresses.stream().anyMatch(address -> source.hasUrl(scheme + address)))) {
      // The nodes disagree while their addresses are being changed.
      boolean isDisputed = revision == discovered.revision && addresses.stream().map(this::findEndpoint).anyMatch(known -> known == null || !known.membersTag.equals(tag));
      List<String> merged = Discovered.parseAddresses(String.join(" ", addresses) + " " + String.join(" ", discovered.addresses));
      List<String> listed = isDisputed && !merged.isEmpty() ? merged : addresses;
      isChanged |= revision > discovered.revision || !listed.equals(discovered.addresses);
      discovered.revision = revision;
      discovered.addresses = listed;
      discovered.removedIds = fields.group(4) == null ? Collections.emptyList() : Arrays.stream(fields.group(4).split(",")).map(Long::valueOf).collect(Collectors.toList());
    }
    if (!discovered.candidateAddresses.isEmpty() && (!discovered.addresses.isEmpty() || configured.contains(source))) {
      discovered.candidateAddresses = Collections.emptyList();
      isChanged = true;
    }
    if (isChanged) {
      applyDiscovered(discovered);
      if (file != null) {
        file.saveMembers(discovered);
      }
    }
  }

  private Stream<Endpoint> streamKnownEndpoints() {
    return Stream.of(members, configured, candidates).flatMap(List::stream);
  }

  private Endpoint findEndpoint(String address) {
    return streamKnownEndpoints().filter(endpoint -> endpoint.hasUrl(scheme + address)).findFirst().orElse(null);
  }

  /** The order is random, which spreads many clients over the endpoints. */
  private List<Endpoint> listEndpoints(List<String> addresses, String ledgerId) {
    List<Endpoint> listed = new ArrayList<>();
    for (String address : addresses) {
      Endpoint known = findEndpoint(address);
      listed.add(known != null ? known : new Endpoint(scheme + address, template, false, ledgerId));
    }
    Collections.shuffle(listed);
    return listed;
  }

  private void applyDiscovered(Discovered next) {
    List<Endpoint> listed = listEndpoints(next.addresses, next.ledgerId);
    // The client keeps the order of the endpoints that it knows.
    Set<Endpoint> ordered = streamKnownEndpoints().filter(listed::contains).collect(Collectors.toCollection(LinkedHashSet::new));
    ordered.addAll(listed);
    Stream.concat(members.stream(), candidates.stream()).filter(known -> !ordered.contains(known)).forEach(Endpoint::closeIdleConnections);
    candidates = listEndpoints(next.candidateAddresses, next.ledgerId);
    members = new ArrayList<>(ordered);
    Set<String> refusedUris = next.removedIds.stream().map(nodeId -> "ledgerkv://" + next.ledgerId + "/node/" + nodeId).collect(Collectors.toSet());
    streamKnownEndpoints().forEach(endpoint -> endpoint.refusedUris = refusedUris);
    // A call that reads the new ledger ID then also finds its endpoints.
    updateEndpoints();
    discovered = next;
  }

  private void updateEndpoints() {
    List<Endpoint> usable = new ArrayList<>(members.isEmpty() ? configured : members);
    candidates.stream().filter(candidate -> !usable.contains(candidate)).forEach(usable::add);
    if (fallback != null && !usable.contains(fallback)) {
      usable.add(fallback);
    }
    endpoints = usable;
  }
}

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.*;
import java.nio.file.*;
import java.security.*;
import java.security.spec.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.regex.*;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A bank's job through `vidalia gateway`: check a receipt, take it in pledge, verify the collateral,
 * receive the webhook of the pledge, and release it. The borrower would sign on its own system.
 *
 * <p>Usage: java BankJob.java GATEWAY_URL TOKEN_FILE BORROWER_KEY_FILE BANK_KEY_FILE RECEIPT WEBHOOK_PORT
 */
public record BankJob(String url, String token, HttpClient client) {
  record Signer(long account, String publicKey, PrivateKey key) {}

  public static void main(String[] arguments) throws Exception {
    var token = Files.readString(Path.of(arguments[1])).strip();
    var job = new BankJob(arguments[0], token, HttpClient.newHttpClient());
    var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[5]));
    var server = HttpServer.create(address, 0);
    try {
      Signer borrower = job.loadSigner(arguments[2]), bank = job.loadSigner(arguments[3]);
      job.lendAndRelease(borrower, bank, Long.parseLong(arguments[4]), server);
    } finally {
      server.stop(0);
    }
  }

  void lendAndRelease(Signer borrower, Signer bank, long receipt, HttpServer server) throws Exception {
    var secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    var changes = startReceiver(server, secret);
    var webhook = "/v1/webhooks/java-" + bank.account;
    callRoute("PUT", webhook, """
        {"account": %s, "url": "http://127.0.0.1:%s/events", "secret": "whsec_%s"}"""
        .formatted(bank.account, server.getAddress().getPort(), Base64.getEncoder().encodeToString(secret)));

    var offered = callRoute("POST", "/v1/checks/unencumbered", """
        {"receipts": [%s], "holder": %s}""".formatted(receipt, borrower.account));
    var pledge = commitOperations(borrower, """
        "reference": "LOAN-17", "operations": [{"kind": "pledge", "receipt": %s, "to": %s, "version": %s}]"""
        .formatted(receipt, bank.account, offered.getValue("receipts", 0, "version")));
    var collateral = callRoute("POST", "/v1/checks/collateral", """
        {"receipts": [%s], "pledgee": %s}""".formatted(receipt, bank.account));

    Json notified;
    do {
      notified = Objects.requireNonNull(changes.poll(2, TimeUnit.MINUTES), "no webhook arrived");
    } while (!notified.getValue("request_id").equals(pledge.getValue("request_id")));

    // The version makes the release end this pledge, and no later one.
    var release = commitOperations(bank, """
        "operations": [{"kind": "release", "receipt": %s, "version": %s}]"""
        .formatted(receipt, collateral.getValue("receipts", 0, "version")));
    callRoute("DELETE", webhook, "");
    System.out.println("pledge " + pledge.getValue("status") + " for " + collateral.getValue("receipts", 0, "quantity"));
    System.out.println("webhook " + notified.getValue("kind") + " " + notified.getValue("reference"));
    System.out.println("release " + release.getValue("status"));
  }

  /** Returns the answer if its status is 200. Every call is safe to repeat. */
  Json callRoute(String method, String path, String body) throws InterruptedException {
    var request = HttpRequest.newBuilder(URI.create(url + path)).timeout(Duration.ofMinutes(2))
        .header("Authorization", "Bearer " + token)
        .method(method, HttpRequest.BodyPublishers.ofString(body)).build();
    for (int attempt = 0; attempt < 120; attempt++) {
      try {
        var response = client.send(request, HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() == 200) return Json.parseText(response.body());
        if (response.statusCode() != 429 && response.statusCode() != 503) {
          throw new IllegalStateException(path + ": " + response.statusCode() + ": " + response.body());
        }
      } catch (IOException error) {
        System.err.println(path + ": " + error);
      }
      Thread.sleep(1_000);
    }
    throw new IllegalStateException(path + ": no answer; a submitted request may have applied");
  }

  Json commitOperations(Signer signer, String fields) throws Exception {
    var prepared = callRoute("POST", "/v1/requests/prepare", """
        {"account": %s, "public_key": "%s", %s}""".formatted(signer.account, signer.publicKey, fields));
    var ed25519 = Signature.getInstance("Ed25519");
    ed25519.initSign(signer.key);
    ed25519.update(HexFormat.of().parseHex((String) prepared.getValue("message")));
    // Store this body before you send it. After a crash, send it again instead of preparing another.
    var body = """
        {"request": "%s", "signature": "%s"}"""
        .formatted(prepared.getValue("request"), HexFormat.of().formatHex(ed25519.sign()));
    return callRoute("POST", "/v1/requests/submit", body);
  }

  Signer loadSigner(String path) throws Exception {
    var file = Json.parseText(Files.readString(Path.of(path)));
    var seed = HexFormat.of().parseHex((String) file.getValue("seed"));
    var key = KeyFactory.getInstance("Ed25519").generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, seed));
    var account = callRoute("GET", "/v1/accounts/" + file.getValue("account"), "");
    return new Signer((long) account.getValue("id"), (String) account.getValue("key"), key);
  }

  /** Passes on the changes of each authentic event. */
  static BlockingQueue<Json> startReceiver(HttpServer server, byte[] secret) throws GeneralSecurityException {
    var changes = new LinkedBlockingQueue<Json>();
    var mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(secret, "HmacSHA256"));
    server.createContext("/events", exchange -> {
      var headers = exchange.getRequestHeaders();
      var body = exchange.getRequestBody().readNBytes(4 << 20);
      var timestamp = headers.getFirst("webhook-timestamp");
      mac.update((headers.getFirst("webhook-id") + "." + timestamp + ".").getBytes(UTF_8));
      var expected = "v1," + Base64.getEncoder().encodeToString(mac.doFinal(body));
      var actual = String.valueOf(headers.getFirst("webhook-signature"));
      var isAuthentic = MessageDigest.isEqual(expected.getBytes(UTF_8), actual.getBytes(UTF_8))
          && Math.abs(Instant.now().getEpochSecond() - Long.parseLong(timestamp)) <= 300;
      if (isAuthentic) {
        // Store the event before you answer, and ignore a webhook-id that you have stored.
        var event = Json.parseText(new String(body, UTF_8));
        ((List<?>) event.getValue("changes")).forEach(change -> changes.add(new Json(change)));
      }
      exchange.sendResponseHeaders(isAuthentic ? 204 : 401, -1);
      exchange.close();
    });
    server.start();
    return changes;
  }

  /** Reads valid JSON, and leaves escapes as they are. The JDK has no parser; use Jackson or Gson. */
  record Json(Object root) {
    static final Pattern TOKEN = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|[-\\w]+|[\\[\\]{}]");

    static Json parseText(String text) {
      var tokens = new ArrayDeque<>(TOKEN.matcher(text).results().map(MatchResult::group).toList());
      return new Json(parseValue(tokens));
    }

    static Object parseValue(Deque<String> tokens) {
      var token = tokens.pop();
      if (token.equals("{")) {
        var fields = new HashMap<Object, Object>();
        while (!tokens.peek().equals("}")) fields.put(parseValue(tokens), parseValue(tokens));
        tokens.pop();
        return fields;
      }
      if (token.equals("[")) {
        var items = new ArrayList<>();
        while (!tokens.peek().equals("]")) items.add(parseValue(tokens));
        tokens.pop();
        return items;
      }
      return switch (token) {
        case "null" -> null;
        case "true", "false" -> Boolean.valueOf(token);
        default -> token.startsWith("\"") ? token.substring(1, token.length() - 1) : Long.valueOf(token);
      };
    }

    /** Follows field names and list indexes. */
    Object getValue(Object... path) {
      var value = root;
      for (var step : path) {
        value = step instanceof Integer index ? ((List<?>) value).get(index) : ((Map<?, ?>) value).get(step);
      }
      return value;
    }
  }
}

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.UUID;

/** Usage: Client.java URL SECONDS. Pays ten times a second with no retries. */
final class Client {
  public static void main(String[] arguments) throws Exception {
    HttpClient client = HttpClient.newHttpClient();
    long end = System.nanoTime() + Long.parseLong(arguments[1]) * 1_000_000_000L;
    while (System.nanoTime() < end) {
      String key = UUID.randomUUID().toString();
      HttpRequest request = HttpRequest.newBuilder(URI.create(arguments[0] + "pay"))
          .header("Idempotency-Key", key).POST(HttpRequest.BodyPublishers.ofString("{}")).build();
      HttpResponse<String> answer = client.send(request, HttpResponse.BodyHandlers.ofString());
      if (answer.statusCode() != 200 || !answer.body().equals("paid " + key + "\n")) {
        throw new AssertionError(answer.statusCode() + " " + answer.body());
      }
      Thread.sleep(100);
    }
  }
}

// java Pay.java ORIGIN: four payers share the JDK's client.
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.atomic.AtomicInteger;

class Pay {
  static final HttpClient client = HttpClient.newHttpClient();
  static final AtomicInteger payments = new AtomicInteger();

  static void pay(String origin) {
    String key = "java-" + payments.getAndIncrement();
    var request = HttpRequest.newBuilder(URI.create(origin + "/pay?delay=0.03")).header("Idempotency-Key", key)
        .POST(HttpRequest.BodyPublishers.ofString("amount=500")).build();
    try {
      System.out.println("paid " + key + " " + client.send(request, HttpResponse.BodyHandlers.ofString()).statusCode());
      Thread.sleep(200);
    } catch (Exception error) {
      System.out.println("paid " + key + " failed " + error);
    }
  }

  public static void main(String[] arguments) {
    pay(arguments[0]);  // so that there is one connection for the others to share
    for (int payer = 0; payer < 4; payer++) new Thread(() -> { while (true) pay(arguments[0]); }).start();
  }
}

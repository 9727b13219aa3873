#include "http/client.hpp"

#include <curl/curl.h>
#include <linux/tcp.h>
#include <netinet/in.h>

#include "identity/profile.hpp"

namespace seawall::http {
namespace {

constexpr long kConnectTimeoutMs = 3000;
constexpr Duration kQuietBeforeProbe = 2s;
constexpr int kMaxFailedProbes = 2;

/// Tells a controller that is slow to answer from one that is frozen or gone, which shakes no more hands.
struct Vigil {
  CURL* call;
  CURL* probe;
  const int* socket;
  curl_off_t moved = 0;
  Instant last_sign = Clock::now();
  int failed_probes = 0;

  /// Not zero to give up.
  static int look(void* self, curl_off_t /*expected*/, curl_off_t read, curl_off_t /*to_send*/,
                  curl_off_t sent) {
    Vigil& vigil = *static_cast<Vigil*>(self);
    curl_off_t connected_after = 0;
    curl_easy_getinfo(vigil.call, CURLINFO_PRETRANSFER_TIME_T, &connected_after);
    // On a narrow link an upload leaves the socket long after curl has sent it, and holds up a probe.
    tcp_info tcp{};
    socklen_t size = sizeof tcp;
    ::getsockopt(*vigil.socket, IPPROTO_TCP, TCP_INFO, &tcp, &size);
    const curl_off_t moved = read + sent + tcp.tcpi_delivered;
    if (std::exchange(vigil.moved, moved) == moved && connected_after != 0) {
      if (Clock::now() < vigil.last_sign + kQuietBeforeProbe) return 0;
      const identity::Owned<CURL, curl_easy_cleanup> probe(curl_easy_duphandle(vigil.probe));
      if (curl_easy_perform(probe.get()) != CURLE_OK)
        return ++vigil.failed_probes >= kMaxFailedProbes ? 1 : 0;
    }
    vigil.last_sign = Clock::now();
    vigil.failed_probes = 0;
    return 0;
  }
};

int note_socket(void* noted, curl_socket_t socket, curlsocktype /*purpose*/) {
  *static_cast<int*>(noted) = socket;
  return CURL_SOCKOPT_OK;
}

size_t append_to_string(const char* data, size_t /*one*/, size_t size, void* body) {
  static_cast<std::string*>(body)->append(data, size);
  return size;
}

std::string url_for(const std::string& base, const Request& request) {
  const identity::Owned<CURLU, curl_url_cleanup> url(curl_url());
  curl_url_set(url.get(), CURLUPART_URL, base.c_str(), 0);
  curl_url_set(url.get(), CURLUPART_PATH, request.path.c_str(), CURLU_URLENCODE);
  for (const auto& [name, value] : request.query) {
    curl_url_set(url.get(), CURLUPART_QUERY, fmt::format("{}={}", name, value).c_str(),
                 CURLU_APPENDQUERY | CURLU_URLENCODE);
  }
  char* text = nullptr;
  if (curl_url_get(url.get(), CURLUPART_URL, &text, 0) != CURLUE_OK)
    throw Error("cannot build a URL for {}", base);
  return identity::Owned<char, curl_free>(text).get();
}

}  // namespace

Client::Client(std::string base_url)
    : base_url_(std::move(base_url)),
      curl_(curl_easy_init(), curl_easy_cleanup),
      probe_(nullptr, curl_easy_cleanup) {
  curl_easy_setopt(curl_.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(curl_.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl_.get(), CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeoutMs);
  curl_easy_setopt(curl_.get(), CURLOPT_WRITEFUNCTION, append_to_string);
}

Client::Client(const Path& socket) : Client(std::string("http://localhost")) {
  curl_easy_setopt(curl_.get(), CURLOPT_UNIX_SOCKET_PATH, socket.c_str());
}

Client::Client(const Endpoint& controller, const Path& profile_folder)
    : Client(std::string("https://" + controller.to_string())) {
  const std::string own = profile_folder / identity::files::kOwnStem;
  curl_easy_setopt(curl_.get(), CURLOPT_CAINFO, (profile_folder / identity::files::kAuthority).c_str());
  curl_easy_setopt(curl_.get(), CURLOPT_CAPATH, nullptr);
  curl_easy_setopt(curl_.get(), CURLOPT_SSLCERT, (own + ".pem").c_str());
  curl_easy_setopt(curl_.get(), CURLOPT_SSLKEY, (own + ".key").c_str());
  probe_.reset(curl_easy_duphandle(curl_.get()));
  curl_easy_setopt(probe_.get(), CURLOPT_URL, base_url_.c_str());
  curl_easy_setopt(probe_.get(), CURLOPT_CONNECT_ONLY, 1L);
  socket_ = std::make_unique<int>(-1);
  curl_easy_setopt(curl_.get(), CURLOPT_SOCKOPTFUNCTION, note_socket);
  curl_easy_setopt(curl_.get(), CURLOPT_SOCKOPTDATA, socket_.get());
  curl_easy_setopt(curl_.get(), CURLOPT_XFERINFOFUNCTION, Vigil::look);
  curl_easy_setopt(curl_.get(), CURLOPT_NOPROGRESS, 0L);
}

Response Client::send(const Request& request, Duration timeout) {
  CURL* curl = curl_.get();
  Response response;
  const identity::Owned<curl_slist, curl_slist_free_all> headers(curl_slist_append(nullptr, "Expect:"));
  curl_easy_setopt(curl, CURLOPT_URL, url_for(base_url_, request).c_str());
  curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
  curl_easy_setopt(curl, CURLOPT_POSTFIELDS, request.body.data());
  curl_easy_setopt(curl, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, static_cast<long>(timeout / 1ms));
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &response.body);
  Vigil vigil{curl, probe_.get(), socket_.get()};
  curl_easy_setopt(curl, CURLOPT_XFERINFODATA, &vigil);
  if (const CURLcode code = curl_easy_perform(curl); code != CURLE_OK) {
    return {.status = 0,
            .content_type = "text/plain",
            .body = code == CURLE_ABORTED_BY_CALLBACK ? "It fell silent" : curl_easy_strerror(code)};
  }
  long status = 0;
  const char* content_type = nullptr;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status);
  curl_easy_getinfo(curl, CURLINFO_CONTENT_TYPE, &content_type);
  response.status = static_cast<int>(status);
  if (content_type != nullptr) response.content_type = content_type;
  return response;
}

Response post_json(const std::string& url, const std::string& body, Duration timeout) {
  const identity::Owned<CURL, curl_easy_cleanup> curl(curl_easy_init());
  const identity::Owned<curl_slist, curl_slist_free_all> headers(
      curl_slist_append(curl_slist_append(nullptr, "Expect:"), "Content-Type: application/json"));
  const curl_write_callback discard = [](char*, size_t, size_t size, void*) { return size; };
  curl_easy_setopt(curl.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(curl.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(curl.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl.get(), CURLOPT_POSTFIELDS, body.c_str());
  curl_easy_setopt(curl.get(), CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(curl.get(), CURLOPT_TIMEOUT_MS, static_cast<long>(timeout / 1ms));
  curl_easy_setopt(curl.get(), CURLOPT_WRITEFUNCTION, discard);
  if (const CURLcode code = curl_easy_perform(curl.get()); code != CURLE_OK)
    return {.status = 0, .content_type = "text/plain", .body = curl_easy_strerror(code)};
  long status = 0;
  curl_easy_getinfo(curl.get(), CURLINFO_RESPONSE_CODE, &status);
  return {.status = static_cast<int>(status)};
}

}  // namespace seawall::http

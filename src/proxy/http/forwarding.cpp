#include "proxy/http/forwarding.hpp"

#include <absl/container/fixed_array.h>

#include <array>
#include <charconv>

namespace seawall::proxy {
namespace {

/// A text with a bit for each of its characters. Those rule out nearly every comparison.
struct Text {
  constexpr Text(const char* text) : Text(std::string_view(text)) {}  // NOLINT(google-explicit-constructor)
  constexpr explicit Text(std::string_view text) : text(text) {
    for (const char c : text) characters |= std::uint64_t{1} << (c & 63);
  }

  [[nodiscard]] bool may_hold(const Text& part) const { return (part.characters & ~characters) == 0; }

  std::string_view text;
  std::uint64_t characters = 0;
};

}  // namespace

bool describes_client(const Field& field) {
  static constexpr auto kParts =
      std::to_array<Text>({"forwarded", "client-ip", "clientip", "connecting-ip", "connection-ip", "real-ip",
                           "realip", "remote-addr", "client-addr", "client-cert", "clientcert"});
  static constexpr auto kStarts = std::to_array<Text>({"cf-ip",
                                                       "cf-pseudo-ip",
                                                       "cf-visitor",
                                                       "cf-cert-",
                                                       "cf-access-authenticated-",
                                                       "cloudfront-viewer-",
                                                       "fastly-ssl",
                                                       "front-end-https",
                                                       "ssl-client-",
                                                       "x-amzn-mtls-",
                                                       "x-amzn-oidc-",
                                                       "x-appengine-user-",
                                                       "x-arr-ssl",
                                                       "x-azure-socketip",
                                                       "x-envoy-external-address",
                                                       "x-envoy-internal",
                                                       "x-envoy-original-",
                                                       "x-forward-for",
                                                       "x-original-host",
                                                       "x-original-proto",
                                                       "x-original-ur",
                                                       "x-originating-ip",
                                                       "x-proxyuser-ip",
                                                       "x-remote-ip",
                                                       "x-rewrite-url",
                                                       "x-ssl-",
                                                       "x-true-ip",
                                                       "x-url-scheme",
                                                       "x-vercel-ip-"});
  // CGI makes of Proxy the variable that redirects an application's own calls. One that echoed
  // Seawall-Not-Run would free the key of a request that ran.
  static constexpr auto kNames =
      std::to_array<Text>({"path-info", "proxy", "remote-user", "script-name", "seawall-not-run",
                           "seawall-request-id", "x-original-for", "x-scheme", "x-script-name"});
  absl::FixedArray<char, 64> letters(field.name.size());
  const Text name(
      std::string_view(letters.begin(), std::ranges::transform(field.name, letters.begin(), folded).out));
  const auto is = [&](const Text& whole) { return name.may_hold(whole) && name.text == whole.text; };
  const auto begins = [&](const Text& start) {
    return name.may_hold(start) && name.text.starts_with(start.text);
  };
  const auto holds = [&](const Text& part) {
    return name.may_hold(part) && name.text.find(part.text) != std::string_view::npos;
  };
  return std::ranges::any_of(kNames, is) || std::ranges::any_of(kStarts, begins) ||
         std::ranges::any_of(kParts, holds);
}

void begin_next_hop(Head& request) {
  const std::string* length = request.find("Content-Length");
  const bool has_body = request.find("Transfer-Encoding") != nullptr || (length != nullptr && *length != "0");
  const bool wants_websocket = request.method == "GET" && request.version >= 11 && !has_body &&
                               request.has_item("Upgrade", "websocket") &&
                               request.has_item("Connection", "upgrade");
  const bool reads_trailers = request.version >= 11 && request.has_item("TE", "trailers");
  request.remove_hop_by_hop();
  if (wants_websocket) {
    request.fields.push_back({"Upgrade", "websocket"});
    request.fields.push_back({"Connection", "Upgrade"});
  } else if (reads_trailers) {
    request.fields.push_back({"TE", "trailers"});
    request.fields.push_back({"Connection", "TE"});
  }
  request.fields.push_back({"Via", request.version == 20   ? "2 seawall"
                                   : request.version >= 11 ? "1.1 seawall"
                                                           : "1.0 seawall"});
}

bool asks_for_websocket(const Head& request) {
  return request.find("Upgrade") != nullptr;
}

bool logs_in_connection(const Head& request) {
  return std::ranges::any_of(request.fields, [](const Field& field) {
    if (!ends_ignoring_case(field.name, "Authorization")) return false;
    const std::string_view start = std::string_view(field.value).substr(0, field.value.find_first_of(" \t"));
    const auto has = [&](std::string_view scheme) { return contains_ignoring_case(start, scheme); };
    return has("NTLM") || has("Negotiate") || has("Nego2") || has("Kerberos");
  });
}

bool count_hop(Head& request) {
  if (request.method != "OPTIONS" && request.method != "TRACE") return true;
  const auto field =
      std::ranges::find_if(request.fields, [](const Field& one) { return one.is("Max-Forwards"); });
  if (field == request.fields.end()) return true;
  const std::string_view digits = field->value;
  std::uint64_t left = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), left);
  if (error != std::errc() || end != digits.end()) return true;
  if (left > 0) {
    field->value = std::to_string(left - 1);
    return true;
  }
  return false;
}

Answer answer_at_last_hop(const Head& request) {
  Answer answer = make_answer(request.method == "OPTIONS" ? 200 : 405, "text/plain", "");
  answer.head.set("Allow", "OPTIONS");
  answer.head.set("Seawall-Status", "last_hop");
  return answer;
}

}  // namespace seawall::proxy

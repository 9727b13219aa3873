#include "proxy/keys/redirect.hpp"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <curl/curl.h>

#include <memory>
#include <nlohmann/json.hpp>

namespace seawall::proxy {
namespace {

using CurlText = std::unique_ptr<char, decltype(&curl_free)>;

/// A URL without what clients write differently: scheme, port, escapes, dot segments and fragment.
struct Place {
  std::string host;
  std::string path;
  std::string query;
  std::string spelling;  ///< Of the path and query, with their escapes and any bare '?'.

  [[nodiscard]] std::string target() const { return absl::StrCat(path, "?", query); }
};

std::string part_of(CURLU* url, CURLUPart part) {
  char* found = nullptr;
  if (curl_url_get(url, part, &found, 0) != CURLUE_OK) return {};
  return CurlText(found, curl_free).get();
}

std::string unescaped(const std::string& escaped) {
  int size = 0;
  const CurlText plain(curl_easy_unescape(nullptr, escaped.c_str(), 0, &size), curl_free);
  std::string text(plain.get(), size);
  std::ranges::replace(text, '+', ' ');
  return text;
}

/// Where `location`, if there is one, leads from that request.
std::optional<Place> place_of(const std::string& host, const std::string& target,
                              const std::string* location = nullptr) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> url(curl_url(), curl_url_cleanup);
  const auto go_to = [&](const std::string& reference) {
    return curl_url_set(url.get(), CURLUPART_URL, reference.c_str(), CURLU_ALLOW_SPACE) == CURLUE_OK;
  };
  if (!go_to(absl::StrCat("http://", host, target))) return std::nullopt;
  // Given only a fragment, curl would drop the last segment of the path.
  const std::string reference = location != nullptr ? location->substr(0, location->find('#')) : "";
  if (!reference.empty() && !go_to(reference)) return std::nullopt;
  const std::string path = part_of(url.get(), CURLUPART_PATH);
  const std::string query = part_of(url.get(), CURLUPART_QUERY);
  const bool has_query = (reference.empty() ? target : reference).find('?') != std::string::npos;
  return Place{absl::AsciiStrToLower(part_of(url.get(), CURLUPART_HOST)), unescaped(path), unescaped(query),
               absl::StrCat(path, has_query ? "?" : "", query)};
}

/// What makes libcurl go where a client that keeps to the WHATWG's standard does.
std::string as_browsers_read(const std::string& location) {
  using Json = nlohmann::json;
  const std::string text = Json::parse(Json(location).dump(-1, ' ', false, Json::error_handler_t::replace));
  const size_t path_end = std::min(text.find('?'), text.size());
  return absl::StrReplaceAll(text.substr(0, path_end), {{"\\", "/"}, {"%2e", "."}, {"%2E", "."}}) +
         text.substr(path_end);
}

/// `name=value` each, and of Set-Cookie its attributes behind that.
std::vector<std::string> pairs_of(const std::string& value) {
  std::vector<std::string> pairs = absl::StrSplit(value, ';');
  for (std::string& pair : pairs) absl::StripAsciiWhitespace(&pair);
  return pairs;
}

}  // namespace

std::string cookies_of(const Head& request) {
  std::string cookies;
  for (const Field& field : request.fields) {
    if (field.is("Cookie")) absl::StrAppend(&cookies, field.value, ";");
  }
  return cookies;
}

std::optional<wire::StoredAnswer::Onward> onward_of(const Head& request, const Head& answer) {
  const std::string* location = answer.find("Location");
  const bool always_repeats = ledger::is_redirect(answer.status);
  if (!ledger::may_be_followed(answer.status) || (!always_repeats && request.method == "POST") ||
      location == nullptr)
    return std::nullopt;
  const auto from = place_of(*request.find("Host"), request.target);
  const auto to = place_of(*request.find("Host"), request.target, location);
  if (!from || !to) return std::nullopt;
  wire::StoredAnswer::Onward onward;
  onward.set_target(to->target());
  onward.set_from_host(from->host);
  onward.set_from_target(from->target());
  const std::string reading = as_browsers_read(*location);
  if (const auto other = place_of(*request.find("Host"), request.target, &reading);
      other && other->target() != to->target() && other->target() != from->target())
    onward.set_browser_target(other->target());
  const std::vector<std::string> had = pairs_of(cookies_of(request));
  for (const Field& field : answer.fields) {
    // A handler that has acted often sends 302 to its own page, with a cookie. That must let no retry run.
    if (!field.is("Set-Cookie") || !always_repeats) continue;
    const std::string cookie = pairs_of(field.value).front();
    if (!cookie.empty() && std::ranges::count(had, cookie) == 0) onward.add_new_cookies(cookie);
  }
  if (to->target() != from->target()) {
    onward.set_only_mends_slash(to->host == from->host && to->query == from->query &&
                                location->find('@') == std::string::npos &&
                                (to->path == from->path + '/' || to->path + '/' == from->path));
  } else if (to->host != from->host) {
    onward.set_host(to->host);
  } else if (to->spelling != from->spelling) {
    onward.set_spelling(to->spelling);
  } else if (to->spelling != request.target) {
    onward.set_undotted_spelling(to->spelling);
  } else if (onward.new_cookies().empty()) {
    return std::nullopt;
  }
  return onward;
}

ledger::Redirect weigh_follower(const wire::StoredAnswer::Onward& onward,
                                const ledger::Destination& destination) {
  const auto place = place_of(destination.host, destination.target);
  if (!place) return {};
  const std::vector<std::string> cookies = pairs_of(destination.cookies);
  const bool has_cookie = std::ranges::find_first_of(cookies, onward.new_cookies()) != cookies.end();
  const bool is_respelled =
      place->spelling == onward.spelling() || destination.target == onward.undotted_spelling();
  const bool goes_back =
      place->host == onward.from_host() && place->target() == onward.from_target() && !is_respelled;
  const bool may_be_retry = (destination.may_be_retry || goes_back) && !has_cookie;
  const bool shows_change = onward.host().empty()
                                ? onward.target() != onward.from_target() || is_respelled || has_cookie
                                : place->host == onward.host();
  const bool is_there =
      (place->target() == onward.target() && shows_change) || place->target() == onward.browser_target();
  return {.is_followed = is_there && !may_be_retry, .may_be_retry = may_be_retry};
}

}  // namespace seawall::proxy

#include "proxy/hiding/hider.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <zlib.h>

#include <charconv>
#include <optional>

namespace seawall::proxy {
namespace {

constexpr size_t kMaxInflatedBytes = size_t{1} << 20;

IpAddress backwards(const IpAddress& address) {
  return address.is_v4() ? IpAddress::from_v4(__builtin_bswap32(address.v4())) : address;
}

std::string percent_decoded(std::string_view text) {
  std::string decoded;
  for (size_t at = 0; at < text.size(); ++at) {
    std::uint8_t byte = 0;
    const char* digits = text.data() + at + 1;
    const bool escaped = text[at] == '%' && at + 2 < text.size() &&
                         std::from_chars(digits, digits + 2, byte, 16).ptr == digits + 2;
    decoded += escaped ? static_cast<char>(byte) : text[at];
    if (escaped) at += 2;
  }
  return decoded;
}

/// Undoes gzip or deflate. Nothing for any other coding, or for a page that grows too large.
std::optional<std::string> inflated(std::string_view packed) {
  constexpr int kDetectHeader = 15 + 32;
  z_stream stream{.next_in = const_cast<Bytef*>(as_bytes(packed).data()),
                  .avail_in = static_cast<uInt>(packed.size())};
  if (inflateInit2(&stream, kDetectHeader) != Z_OK) return std::nullopt;
  std::string page;
  int result = Z_OK;
  while (result == Z_OK && page.size() < kMaxInflatedBytes) {
    std::array<Bytef, 16384> part;
    stream.next_out = part.data();
    stream.avail_out = part.size();
    result = inflate(&stream, Z_NO_FLUSH);
    page += as_text({part.data(), part.size() - stream.avail_out});
  }
  inflateEnd(&stream);
  if (result != Z_STREAM_END || stream.avail_in > 0) return std::nullopt;
  return page;
}

/// If the mention is in the host of a URL, widens it to the scheme, the host and the port.
bool widen_to_url(std::string_view text, size_t& start, size_t& end) {
  const auto in_authority = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("-._:[]").find(c) != std::string_view::npos;
  };
  size_t host = start;
  while (host > 0 && start - host < 255 && in_authority(text[host - 1])) --host;
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (host < scheme.size() || !starts_ignoring_case(text.substr(host - scheme.size()), scheme)) continue;
    start = host - scheme.size();
    while (end < text.size() && in_authority(text[end])) ++end;
    return true;
  }
  return false;
}

void forget_old_body(Head& head) {
  for (const char* name : {"Content-Encoding", "ETag", "Content-MD5", "Digest", "Content-Digest"})
    head.remove(name);
}

}  // namespace

Hider::Hider(const std::vector<IpAddress>& secret, std::vector<Prefix> shown) : shown_(std::move(shown)) {
  for (const IpAddress& address : secret) {
    secret_.insert({address, backwards(address)});
    with_ipv6_ = with_ipv6_ || !address.is_v4();
  }
}

bool Hider::came_from(const Viewer& viewer, const IpAddress& address) const {
  std::string request;
  write_head(request, viewer.request, {});
  request += viewer.request_body;
  request += percent_decoded(request);
  return std::ranges::any_of(find_mentions(request, with_ipv6_), [&](const Mention& mention) {
    return mention.address == address || mention.address == backwards(address);
  });
}

bool Hider::must_hide(const Mention& mention, const Viewer& viewer) const {
  const bool secret = secret_.contains(mention.address);
  if (!mention.unmistakable) return secret && !came_from(viewer, mention.address);
  if (secret) return true;
  return mention.address != viewer.address &&
         std::ranges::none_of(shown_, [&](const Prefix& prefix) { return prefix.contains(mention.address); });
}

bool Hider::clean_text(std::string& text, const Viewer& viewer) const {
  std::string cleaned;
  size_t copied = 0;
  absl::flat_hash_set<IpAddress> harmless;  // so that an echo of many repeats costs one search of the request
  for (const Mention& mention : find_mentions(text, with_ipv6_)) {
    size_t start = mention.offset;
    size_t end = start + mention.length;
    if (end <= copied || (!mention.unmistakable && harmless.contains(mention.address))) continue;
    if (!must_hide(mention, viewer)) {
      if (secret_.contains(mention.address)) harmless.insert(mention.address);
      continue;
    }
    std::string mask = mention.unmistakable ? "0.0.0.0" : "0";
    if (widen_to_url(text, start, end)) {
      mask = (viewer.uses_tls ? "https://" : "http://") + *viewer.request.find("Host");
    }
    if (start > copied) cleaned.append(text, copied, start - copied);
    cleaned += mask;
    copied = end;
  }
  if (copied == 0) return false;
  cleaned.append(text, copied);
  std::swap(text, cleaned);
  return text != cleaned;
}

bool Hider::clean_head(Head& head, const Viewer& viewer) const {
  bool changed = clean_text(head.reason, viewer);
  for (Field& field : head.fields) {
    if (field.is("Content-Length") || field.is("Content-Range") || field.is("Date")) continue;
    changed |= clean_text(field.name, viewer);
    changed |= clean_text(field.value, viewer);
  }
  return changed;
}

bool Hider::clean_page(Answer& answer, const Viewer& viewer) const {
  if (answer.body.empty()) return false;
  std::optional<std::string> page = is_compressed(answer.head) ? inflated(answer.body) : answer.body;
  const bool is_wide = page && std::erase(*page, '\0') > 0;  // UTF-16 and UTF-32 then read as ASCII
  if (page && !clean_text(*page, viewer)) return false;
  const std::string* type = answer.head.find("Content-Type");
  if (page && !is_wide && type != nullptr && contains_ignoring_case(*type, "json")) {
    answer.body = std::move(*page);
    forget_old_body(answer.head);
  } else {
    replace_page(answer);
  }
  return true;
}

std::string Hider::clean_part(std::string& pending, bool is_last, const Viewer& viewer) const {
  constexpr size_t kLongestMention = 128;
  size_t cut = pending.size();
  if (!is_last) {
    cut -= std::min(cut, kLongestMention);
    const std::vector<Mention> mentions = find_mentions(pending, with_ipv6_);
    const auto across =
        std::ranges::find_if(mentions, [&](const Mention& one) { return one.offset + one.length > cut; });
    if (across != mentions.end()) cut = std::min(cut, across->offset);
  }
  std::string part = pending.substr(0, cut);
  pending.erase(0, cut);
  clean_text(part, viewer);
  return part;
}

bool is_compressed(const Head& head) {
  const std::string* coding = head.find("Content-Encoding");
  return coding != nullptr && !same_ignoring_case(*coding, "identity");
}

void replace_page(Answer& answer) {
  answer.body = fmt::format("{} {}\n", answer.head.status, answer.head.reason);
  forget_old_body(answer.head);
  answer.head.set("Content-Type", "text/plain");
  answer.head.set("Seawall-Replaced", "true");
}

}  // namespace seawall::proxy

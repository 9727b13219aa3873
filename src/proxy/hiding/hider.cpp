#include "proxy/hiding/hider.hpp"

#include <spdlog/spdlog.h>

#include <charconv>

#include "proxy/hiding/layers.hpp"

namespace seawall::proxy {
namespace {

/// Undoes the escapes of URLs and of JSON.
std::string unescaped(std::string_view text) {
  std::string plain;
  while (!text.empty()) {
    const size_t lead = text.starts_with("\\u00") ? 4 : text.starts_with('%') ? 1 : 0;
    const std::string_view digits = text.substr(lead, 2);
    std::uint8_t byte = 0;
    const bool is_escape = lead > 0 && digits.size() == 2 &&
                           std::from_chars(digits.begin(), digits.end(), byte, 16).ptr == digits.end();
    plain += is_escape ? static_cast<char>(byte) : text[0];
    text.remove_prefix(is_escape ? lead + 2 : 1);
  }
  return plain;
}

}  // namespace

bool is_private(const IpAddress& address) {
  static constexpr std::array kPrivate = {"10.0.0.0/8",    "172.16.0.0/12", "192.168.0.0/16",
                                          "100.64.0.0/10", "127.0.0.0/8",   "169.254.0.0/16",
                                          "fc00::/7",      "fe80::/10",     "::1"};
  return std::ranges::any_of(kPrivate,
                             [&](const char* text) { return Prefix::parse(text).value().contains(address); });
}

bool is_loopback(const IpAddress& address) {
  return address.is_v4() ? address.bytes()[0] == 127 : address == IpAddress::parse("::1");
}

Hider::Hider(const Addresses& addresses)
    : applications_(addresses.applications), shown_(addresses.shown), is_on_(true) {
  for (const IpAddress& address : addresses.outside) add(address, Rule::warn);
  for (const IpAddress& address : addresses.known) add(address, Rule::mask_unless_guessed);
}

void Hider::add_source(const IpAddress& address) {
  if (is_on_ && std::exchange(last_source_, address) != address && !is_loopback(address))
    add(address, Rule::mask_unless_guessed);
}

void Hider::add(const IpAddress& address, Rule if_public) {
  if (!address.is_v4() && is_loopback(address)) return;  // it tells nothing, and chance makes 0--1
  if (shows(address)) return;
  secrets_[address] = is_private(address) ? Rule::mask : if_public;
  with_ipv6_ = with_ipv6_ || !address.is_v4();
}

bool Hider::with_ipv6(const Viewer& viewer) const {
  return with_ipv6_ || !std::ranges::all_of(viewer.also_hidden, &IpAddress::is_v4);
}

bool Hider::hides(const IpAddress& address) const {
  const auto secret = secrets_.find(address);
  return secret != secrets_.end() && secret->second != Rule::warn;
}

bool Hider::shows(const IpAddress& address) const {
  return std::ranges::any_of(shown_, [&](const Prefix& prefix) { return prefix.contains(address); });
}

std::vector<IpAddress> Hider::hidden() const {
  std::vector<IpAddress> addresses;
  for (const auto& [address, rule] : secrets_) {
    if (rule != Rule::warn) addresses.push_back(address);
  }
  return addresses;
}

std::optional<Hider::Rule> Hider::rule_for(const IpAddress& address, const Viewer& viewer) const {
  if (std::ranges::count(viewer.also_hidden, address) > 0)
    return is_private(address) ? Rule::mask : Rule::mask_unless_guessed;
  const auto secret = secrets_.find(address);
  return secret != secrets_.end() ? std::optional(secret->second) : std::nullopt;
}

std::vector<Mention> Hider::find(std::string_view text, const Viewer& viewer, Guesses& guesses) const {
  return find_mentions(text, with_ipv6(viewer), [&](const Mention& mention) {
    const std::optional<Rule> rule = rule_for(mention.address, viewer);
    if (!rule) return false;
    if (rule == Rule::mask)
      return !is_viewers_loopback(mention.address, text.substr(mention.offset + mention.length));
    if (!guesses) guesses = find_guesses(viewer);
    if (std::ranges::count(*guesses, mention.address) > 0) return false;
    if (rule == Rule::warn && !std::exchange(has_warned_, true)) {
      spdlog::warn(
          "an answer named {}, a gateway's outside address: either an outsider has guessed it, or the "
          "application knows it and it belongs in hidden_addresses",
          mention.address.to_string());
    }
    return rule == Rule::mask_unless_guessed;
  });
}

std::vector<IpAddress> Hider::find_guesses(const Viewer& viewer) const {
  std::string request;
  write_head(request, viewer.request, {});
  request.append(viewer.request_body).append("\n");
  std::vector<IpAddress> guesses;
  const auto search = [&](std::string_view text) {
    find_mentions(text, with_ipv6(viewer), [&](const Mention& mention) {
      if (rule_for(mention.address, viewer) && std::ranges::count(guesses, mention.address) == 0)
        guesses.push_back(mention.address);
      return false;
    });
  };
  search(request);
  search(unescaped(request));
  visit_layers(request, {.with_ipv6 = with_ipv6(viewer)}, [&](const Layer& layer) { search(layer.text); });
  return guesses;
}

// A native app's OAuth redirect points at a port of its own machine.
bool Hider::is_viewers_loopback(const IpAddress& address, std::string_view after) const {
  if (address != IpAddress::from_v4(0x7f000001) || !after.starts_with(':')) return false;
  Endpoint named{address};
  return std::from_chars(after.begin() + 1, after.end(), named.port).ec == std::errc() &&
         std::ranges::count(applications_, named) == 0;
}

}  // namespace seawall::proxy

#include "proxy/http/request.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "proxy/http/forwarding.hpp"

namespace seawall::proxy {
namespace {

bool is_name(std::string_view text) {
  return !text.empty() && !text.ends_with("..") && std::ranges::all_of(text, [](char c) {
    return absl::ascii_isalnum(c) || c == '-' || c == '.' || c == '_' || c == '~';
  });
}

bool is_bracketed_ipv6(std::string_view text) {
  return text.starts_with('[') && text.ends_with(']') && text.find(':') != std::string_view::npos &&
         text.find('%') == std::string_view::npos && IpAddress::parse(text.substr(1, text.size() - 2));
}

/// Servers find other names in anything else: Go, for one, takes the brackets off "[name]".
bool is_authority(std::string_view text) {
  constexpr size_t kMaxBytes = 261;  // the longest name in the DNS, and a port
  const size_t colon = text.find_last_not_of("0123456789");
  const std::string_view host =
      colon != std::string_view::npos && text[colon] == ':' ? text.substr(0, colon) : text;
  return text.size() <= kMaxBytes && (is_name(host) || is_bracketed_ipv6(host));
}

/// Some servers would frame the body by it, and take the rest for further requests.
bool respells_framing(const Field& field) {
  const auto respells = [&](std::string_view name) { return reads_as(field.name, name) && !field.is(name); };
  return respells("Content-Length") || respells("Transfer-Encoding");
}

bool is_absolute(std::string_view target) {
  return starts_ignoring_case(target, "http://") || starts_ignoring_case(target, "https://");
}

/// "http://host/path" becomes "/path", and its host overrules the Host field.
bool make_target_relative(Head& head) {
  if (head.target.starts_with('/')) return true;
  if (head.target == "*") return head.method == "OPTIONS";
  if (!is_absolute(head.target)) return false;
  const std::string_view authority = authority_of(head);
  head.set("Host", authority);
  head.target.erase(0, authority.end() - head.target.data());
  if (!head.target.starts_with('/')) head.target.insert(0, "/");
  return true;
}

}  // namespace

std::string_view authority_of(const Head& head) {
  if (is_absolute(head.target)) {
    const std::string_view rest = std::string_view(head.target).substr(head.target.find("//") + 2);
    return rest.substr(0, rest.find_first_of("/?"));
  }
  const std::string* host = head.find("Host");
  return host == nullptr ? std::string_view() : *host;
}

std::optional<Refusal> prepare_request(Head& head, const Sender& sender) {
  if (head.method == "CONNECT") return Refusal::unsupported;
  const size_t hosts = head.count("Host");
  if (hosts > 1 || (hosts == 0 && head.version >= 11)) return Refusal::malformed;
  if (std::ranges::any_of(head.fields, respells_framing)) return Refusal::malformed;
  begin_next_hop(head);
  if (!make_target_relative(head)) return Refusal::malformed;
  // Without a Host, an application would name itself in redirects.
  if (head.find("Host") == nullptr) head.set("Host", sender.service.to_string());
  if (!is_authority(*head.find("Host"))) return Refusal::malformed;

  std::erase_if(head.fields, describes_client);
  head.fields.push_back({"X-Forwarded-For", sender.address.to_string()});
  head.fields.push_back({"X-Forwarded-Proto", sender.uses_tls ? "https" : "http"});
  if (sender.certificate) {  // RFC 9440
    head.fields.push_back({"Client-Cert", ":" + absl::Base64Escape(sender.certificate->der) + ":"});
    head.fields.push_back({"Client-Cert-Subject", sender.certificate->subject});
  }
  return std::nullopt;
}

}  // namespace seawall::proxy

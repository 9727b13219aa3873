#include "proxy/tls/client_names.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <openssl/x509v3.h>

#include <memory>
#include <set>

#include "base/address.hpp"

namespace seawall::proxy {
namespace {

/// The later kinds are the likelier to be common to several clients.
enum class Kind : std::uint8_t { spiffe_id, uri, email, dns, other, ip };
/// Each costs a request one more claim or lookup.
constexpr size_t kMostNames = 8;
constexpr std::string_view kSpiffeStart = "URI=spiffe://";

std::string_view bytes_of(const ASN1_STRING* text) {
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(text)),
          static_cast<size_t>(ASN1_STRING_length(text))};
}

/// No name may pass for two, or for a name and a header.
std::string escaped(const ASN1_STRING* name) {
  std::string text;
  for (const char c : bytes_of(name)) {
    const bool is_plain = absl::ascii_isgraph(c) && c != ',' && c != '\\';
    text += is_plain ? std::string(1, c) : fmt::format("\\{:02X}", static_cast<std::uint8_t>(c));
  }
  return text;
}

std::pair<Kind, std::string> describe(const GENERAL_NAME* name) {
  if (name->type == GEN_URI) {
    const std::string uri = "URI=" + escaped(name->d.uniformResourceIdentifier);
    return {uri.starts_with(kSpiffeStart) ? Kind::spiffe_id : Kind::uri, uri};
  }
  if (name->type == GEN_EMAIL) return {Kind::email, "email=" + escaped(name->d.rfc822Name)};
  if (name->type == GEN_DNS) return {Kind::dns, "DNS=" + absl::AsciiStrToLower(escaped(name->d.dNSName))};
  if (name->type == GEN_IPADD) {
    if (const std::string_view bytes = bytes_of(name->d.iPAddress); bytes.size() == 4 || bytes.size() == 16)
      return {Kind::ip, "IP=" + IpAddress::from_bytes(as_bytes(bytes)).to_string()};
  }
  std::string der(std::max(i2d_GENERAL_NAME(name, nullptr), 0), '\0');
  auto* out = reinterpret_cast<unsigned char*>(der.data());
  i2d_GENERAL_NAME(name, &out);
  return {Kind::other, "other=" + absl::BytesToHexString(der)};
}

}  // namespace

std::string identifying_names(const X509* certificate) {
  const std::unique_ptr<GENERAL_NAMES, decltype(&GENERAL_NAMES_free)> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  const bool has_subject = X509_NAME_entry_count(X509_get_subject_name(certificate)) > 0;
  std::set<std::pair<Kind, std::string>> sorted;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    auto name = describe(sk_GENERAL_NAME_value(names.get(), i));
    if (!has_subject || name.first == Kind::spiffe_id) sorted.insert(std::move(name));
    if (sorted.size() > kMostNames) sorted.erase(std::prev(sorted.end()));
  }
  return absl::StrJoin(sorted, ",", [](std::string* out, const auto& name) { *out += name.second; });
}

bool are_of_one_kind(std::string_view name, std::string_view other) {
  return other.starts_with(name.substr(0, name.find('='))) &&
         name.starts_with(kSpiffeStart) == other.starts_with(kSpiffeStart);
}

}  // namespace seawall::proxy

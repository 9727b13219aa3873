#include "proxy/tls/certificates.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/pkcs7.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <limits>
#include <set>
#include <span>

#include "base/error.hpp"

namespace seawall::proxy {
namespace {

using identity::Owned;
using Bio = Owned<BIO, BIO_free>;

Bio open_text(std::string_view text) {
  return Bio(BIO_new_mem_buf(text.empty() ? "" : text.data(), static_cast<int>(text.size())));
}

int no_passphrase(char*, int, int, void*) {
  return 0;
}

/// Stops at the end of the text or at a damaged block, and leaves OpenSSL's error to tell which.
template <class Pointer>
std::vector<Pointer> read_blocks(std::string_view pem, auto read) {
  const Bio text = open_text(pem);
  std::vector<Pointer> objects;
  while (auto* next = read(text.get(), nullptr, no_passphrase, nullptr)) objects.emplace_back(next);
  return objects;
}

bool stopped_at_end() {
  return ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
}

/// The same text, with the revocation lists and what PKCS7 bundles hold under the labels that OpenSSL reads.
std::string with_usual_labels(std::string_view pem, std::string_view file) {
  const Bio unpacked(BIO_new(BIO_s_mem()));
  constexpr std::string_view kBundle = "-----BEGIN PKCS7-----";
  // One by one, since OpenSSL would take a certificate for a damaged bundle.
  for (size_t at = pem.find(kBundle); at != std::string_view::npos; at = pem.find(kBundle, at + 1)) {
    if (pem[pem.rfind('\n', at) + 1] == '#') continue;
    const Owned<PKCS7, PKCS7_free> bundle(
        PEM_read_bio_PKCS7(open_text(pem.substr(at)).get(), nullptr, no_passphrase, nullptr));
    ERR_clear_error();
    if (!bundle || !PKCS7_type_is_signed(bundle) || bundle->d.sign == nullptr)
      throw InputError("{} holds a PKCS7 block that is no bundle of certificates", file);
    for (int i = 0; i < sk_X509_num(bundle->d.sign->cert); ++i)
      PEM_write_bio_X509(unpacked.get(), sk_X509_value(bundle->d.sign->cert, i));
    for (int i = 0; i < sk_X509_CRL_num(bundle->d.sign->crl); ++i)
      PEM_write_bio_X509_CRL(unpacked.get(), sk_X509_CRL_value(bundle->d.sign->crl, i));
  }
  char* bytes = nullptr;
  const long size = BIO_get_mem_data(unpacked.get(), &bytes);
  return absl::StrReplaceAll(std::string(pem), {{"-----BEGIN CRL-", "-----BEGIN X509 CRL-"},
                                                {"-----END CRL-", "-----END X509 CRL-"}}) +
         "\n" + std::string(bytes, bytes + size);
}

/// Those that are read, and those that can hold neither an authority nor a revocation.
bool is_known_block(absl::string_view first_line) {
  constexpr std::array kEnds = {"BEGIN CERTIFICATE-----",
                                " X509 CERTIFICATE-----",
                                " TRUSTED CERTIFICATE-----",
                                " CRL-----",
                                " PKCS7-----",
                                " KEY-----",
                                " PARAMETERS-----",
                                " REQUEST-----",
                                " RESPONSE-----"};
  return std::ranges::any_of(kEnds, [&](const char* end) { return absl::EndsWith(first_line, end); });
}

/// OpenSSL skips all that it does not take for a block, and so would lose an authority or a revocation.
void require_no_stray_block(std::string_view pem, std::string_view file) {
  if (pem.find('\0') < pem.find_last_not_of('\0'))  // some tools write a string's terminator too
    throw InputError("{} holds DER or UTF-16; convert all of it to PEM in plain text", file);
  size_t number = 0;
  bool follows_block = true;  // only there does OpenSSL allow a byte order mark
  for (absl::string_view line : absl::StrSplit(absl::string_view(pem.data(), pem.size()), '\n')) {
    ++number;
    if (follows_block) absl::ConsumePrefix(&line, "\xef\xbb\xbf");
    follows_block = absl::StartsWith(line, "-----END");
    const bool is_plain = absl::StartsWith(line, "-----BEGIN ") &&
                          absl::EndsWith(absl::StripTrailingAsciiWhitespace(line), "-----");
    if (absl::StrContains(line, "-BEGIN ") && !is_plain && !absl::StartsWith(line, "#"))
      throw InputError("line {} of {} must have -----BEGIN ...----- alone, with nothing before it", number,
                       file);
    if (is_plain && !is_known_block(absl::StripTrailingAsciiWhitespace(line)))
      throw InputError(
          "line {} of {} begins a block that is neither a CERTIFICATE nor an X509 CRL; convert it", number,
          file);
  }
}

Certificate share(const Certificate& certificate) {
  X509_up_ref(certificate.get());
  return Certificate(certificate.get());
}

/// A cross-signed authority has two certificates, and clients may need either.
void add_issuers(X509* subject, const std::vector<Certificate>& all, CertifiedKey& pair) {
  for (const Certificate& candidate : all) {
    const auto is_candidate = [&](const Certificate& it) { return X509_cmp(it.get(), candidate.get()) == 0; };
    if (is_candidate(pair.certificate) || std::ranges::any_of(pair.issuers, is_candidate)) continue;
    if (X509_check_issued(candidate.get(), subject) != X509_V_OK) continue;
    pair.issuers.push_back(share(candidate));
    add_issuers(candidate.get(), all, pair);
  }
}

bool belong_together(const Certificate& certificate, const PrivateKey& key) {
  return X509_check_private_key(certificate.get(), key.get()) == 1;
}

std::time_t to_time(const ASN1_TIME* time) {
  std::tm fields{};
  ASN1_TIME_to_tm(time, &fields);
  return ::timegm(&fields);
}

}  // namespace

void require_usable(bool ok, std::string_view problem) {
  const std::string_view reason = identity::take_openssl_reason();
  if (!ok) throw InputError("{} ({})", problem, reason);
}

std::vector<Certificate> read_certificates(std::string_view pem, std::string_view file) {
  require_no_stray_block(pem, file);
  auto certificates = read_blocks<Certificate>(with_usual_labels(pem, file), PEM_read_bio_X509_AUX);
  require_usable(stopped_at_end() && !certificates.empty(),
                 fmt::format("{} is not a list of PEM certificates", file));
  return certificates;
}

std::vector<RevocationList> read_revocation_lists(std::string_view pem, std::string_view file) {
  auto lists = read_blocks<RevocationList>(with_usual_labels(pem, file), PEM_read_bio_X509_CRL);
  require_usable(stopped_at_end(), fmt::format("{} holds a damaged revocation list", file));
  return lists;
}

std::string revocation_lists_in(std::string_view pem, std::string_view file) {
  const identity::Owned<BIO, BIO_free> out(BIO_new(BIO_s_mem()));
  for (const RevocationList& list : read_revocation_lists(pem, file))
    identity::check_openssl(PEM_write_bio_X509_CRL(out.get(), list.get()) == 1, "write a revocation list");
  char* text = nullptr;
  const long size = BIO_get_mem_data(out.get(), &text);
  return {text, text + size};
}

std::vector<CertifiedKey> read_certified_keys(std::string_view certificates_pem, std::string_view keys_pem) {
  constexpr size_t kMaxCertificates = 100;
  const std::vector<Certificate> all = read_certificates(certificates_pem, "the certificate file");
  if (all.size() > kMaxCertificates) throw InputError("the file has over {} certificates", kMaxCertificates);
  std::vector<PrivateKey> keys = read_blocks<PrivateKey>(keys_pem, PEM_read_bio_PrivateKey);
  require_usable(!keys.empty(), "the key file is not a PEM private key without a passphrase");

  std::vector<CertifiedKey> pairs;
  for (PrivateKey& key : keys) {
    const auto own = std::ranges::find_if(all, [&](const auto& it) { return belong_together(it, key); });
    require_usable(own != all.end(), "the key does not belong to the certificate");
    const char* type = EVP_PKEY_get0_type_name(key.get());
    if (std::ranges::any_of(pairs, [&](const auto& it) { return EVP_PKEY_is_a(it.key.get(), type) == 1; })) {
      throw InputError("the key file has two {} keys, and a service takes one of each type", type);
    }
    add_issuers(own->get(), all, pairs.emplace_back(std::move(key), share(*own)));
  }
  for (size_t i = 0; i < all.size(); ++i) {
    const bool has_key =
        std::ranges::any_of(pairs, [&](const auto& it) { return belong_together(all[i], it.key); });
    require_usable(has_key || X509_check_ca(all[i].get()) != 0,
                   fmt::format("the key file has no key for certificate {} of the certificate file", i + 1));
  }
  return pairs;
}

Validity validity_of(const std::vector<CertifiedKey>& keys) {
  constexpr std::time_t kNever = std::numeric_limits<std::time_t>::max();
  constexpr std::time_t kLongestNotice = std::time_t{14} * 86400;
  Validity first{kNever, kNever};
  const auto expiry = [](const Certificate& one) { return to_time(X509_get0_notAfter(one.get())); };
  for (const CertifiedKey& pair : keys) {
    const std::time_t life = expiry(pair.certificate) - to_time(X509_get0_notBefore(pair.certificate.get()));
    const auto count = [&](const Certificate& one) {
      first.expiry = std::min(first.expiry, expiry(one));
      first.overdue = std::min(first.overdue, expiry(one) - std::min(life / 4, kLongestNotice));
    };
    count(pair.certificate);
    for (const Certificate& issuer : pair.issuers) {
      const bool is_outlived = std::ranges::any_of(pair.issuers, [&](const Certificate& other) {
        return X509_subject_name_cmp(other.get(), issuer.get()) == 0 && expiry(other) > expiry(issuer);
      });
      if (!is_outlived) count(issuer);
    }
  }
  return first;
}

std::time_t last_expiry(const std::string& authorities) {
  if (authorities.empty()) return std::numeric_limits<std::time_t>::max();
  std::time_t last = 0;
  for (const Certificate& one : read_certificates(authorities, "the CA file"))
    last = std::max(last, to_time(X509_get0_notAfter(one.get())));
  return last;
}

std::string serials_of(const std::vector<CertifiedKey>& keys) {
  std::set<std::string> serials;
  for (const CertifiedKey& pair : keys) {
    const ASN1_INTEGER* serial = X509_get0_serialNumber(pair.certificate.get());
    const std::span bytes(ASN1_STRING_get0_data(serial), ASN1_STRING_length(serial));
    serials.insert(fmt::format("{:02X}", fmt::join(bytes, "")));
  }
  return fmt::to_string(fmt::join(serials, ","));
}

std::vector<std::string> host_names(const std::vector<CertifiedKey>& keys) {
  std::vector<std::string> hosts;
  for (const CertifiedKey& pair : keys) {
    const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
        X509_get_ext_d2i(pair.certificate.get(), NID_subject_alt_name, nullptr, nullptr)));
    for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
      const GENERAL_NAME* name = sk_GENERAL_NAME_value(names.get(), i);
      if (name->type != GEN_DNS) continue;
      std::string host(reinterpret_cast<const char*>(name->d.dNSName->data), name->d.dNSName->length);
      const bool is_plain =
          std::all_of(host.begin() + (host.starts_with("*.") ? 1 : 0), host.end(),
                      [](unsigned char c) { return std::isalnum(c) || c == '.' || c == '-'; });
      if (is_plain && std::ranges::count(hosts, host) == 0) hosts.push_back(std::move(host));
    }
  }
  return hosts;
}

bool cover(const std::vector<CertifiedKey>& keys, const std::string& host) {
  return std::ranges::all_of(keys, [&](const CertifiedKey& pair) {
    return X509_check_host(pair.certificate.get(), host.data(), host.size(),
                           X509_CHECK_FLAG_SINGLE_LABEL_SUBDOMAINS, nullptr) == 1;
  });
}

std::optional<std::time_t> first_update(const std::vector<RevocationList>& lists) {
  std::optional<std::time_t> first;
  for (const RevocationList& list : lists) {
    const ASN1_TIME* due = X509_CRL_get0_nextUpdate(list.get());
    if (due != nullptr && (!first || to_time(due) < *first)) first = to_time(due);
  }
  return first;
}

}  // namespace seawall::proxy

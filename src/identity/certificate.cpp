#include "identity/certificate.hpp"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/random.hpp"

namespace seawall::identity {
namespace {

using Bio = Owned<BIO, BIO_free>;

std::string subject_field(const X509* certificate, int nid) {
  std::array<char, 128> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), nid, text.data(), text.size());
  return text.data();
}

template <class Object, class Parse>
Object read_pem(const Path& path, Parse parse) {
  const std::string text = read_file(path);
  const Bio bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  Object object(parse(bio.get(), nullptr, nullptr, nullptr));
  if (!object) throw InputError("{} is not the PEM file that `seawall init` wrote", path.string());
  return object;
}

template <class Print>
void write_pem(const Path& path, mode_t mode, Print print) {
  const Bio bio(BIO_new(BIO_s_mem()));
  check_openssl(print(bio.get()) == 1, "encode " + path.string());
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(bio.get(), &text);
  write_file(path, {text, size}, mode);
}

void add_extension(X509* certificate, X509* issuer, int nid, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()));
  check_openssl(extension && X509_add_ext(certificate, extension.get(), -1) == 1, "build a certificate");
}

KeyPair draft(const Subject& subject) {
  KeyPair pair{Certificate(X509_new()), Key(EVP_EC_gen("P-256"))};
  check_openssl(pair.certificate && pair.key, "generate a key");
  X509* certificate = pair.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), secret_number() >> 1);
  ASN1_TIME_set(X509_getm_notBefore(certificate), 0);
  ASN1_TIME_set_string(X509_getm_notAfter(certificate), "99991231235959Z");  // RFC 5280: no expiry
  X509_set_pubkey(certificate, pair.key.get());
  for (const auto& [field, text] :
       {std::pair{"O", subject.mesh}, {"OU", subject.unit}, {"CN", subject.name}}) {
    X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), field, MBSTRING_ASC, as_bytes(text).data(),
                               static_cast<int>(text.size()), -1, 0);
  }
  return pair;
}

void sign(X509* certificate, const KeyPair& authority) {
  X509_set_issuer_name(certificate, X509_get_subject_name(authority.certificate.get()));
  check_openssl(X509_sign(certificate, authority.key.get(), EVP_sha256()) > 0, "sign a certificate");
}

}  // namespace

std::optional<Identity> identity_of(const X509* certificate) {
  using enum config::Role;
  std::uint64_t serial = 0;
  if (certificate == nullptr || ASN1_INTEGER_get_uint64(&serial, X509_get0_serialNumber(certificate)) != 1) {
    return std::nullopt;
  }
  for (const config::Role role : {site, gateway, controller, reader, writer}) {
    if (subject_field(certificate, NID_organizationalUnitName) == to_string(role)) {
      return Identity{subject_field(certificate, NID_commonName), role, fmt::format("{:016x}", serial)};
    }
  }
  return std::nullopt;
}

Certificate read_certificate(const Path& path) {
  return read_pem<Certificate>(path, PEM_read_bio_X509);
}

Key read_key(const Path& path) {
  return read_pem<Key>(path, PEM_read_bio_PrivateKey);
}

KeyPair KeyPair::read(const Path& stem) {
  return {read_certificate(stem.string() + ".pem"), read_key(stem.string() + ".key")};
}

void KeyPair::write(const Path& stem) const {
  write_pem(stem.string() + ".key", 0600, [&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  write_pem(stem.string() + ".pem", 0644,
            [&](BIO* bio) { return PEM_write_bio_X509(bio, certificate.get()); });
}

KeyPair make_authority(const Subject& subject) {
  KeyPair pair = draft(subject);
  X509* certificate = pair.certificate.get();
  add_extension(certificate, certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(certificate, certificate, NID_key_usage, "critical,keyCertSign");
  add_extension(certificate, certificate, NID_subject_key_identifier, "hash");
  sign(certificate, pair);
  return pair;
}

KeyPair issue(const KeyPair& authority, const Subject& subject) {
  KeyPair pair = draft(subject);
  X509* certificate = pair.certificate.get();
  X509* issuer = authority.certificate.get();
  add_extension(certificate, issuer, NID_key_usage, "critical,digitalSignature");
  add_extension(certificate, issuer, NID_ext_key_usage, "serverAuth,clientAuth");
  add_extension(certificate, issuer, NID_authority_key_identifier, "keyid");
  if (subject.address)
    add_extension(certificate, issuer, NID_subject_alt_name, "IP:" + subject.address->to_string());
  sign(certificate, authority);
  return pair;
}

bool is_current(X509* certificate, const KeyPair& authority, const Subject& subject) {
  return X509_verify(certificate, authority.key.get()) == 1 &&
         subject_field(certificate, NID_commonName) == subject.name &&
         subject_field(certificate, NID_organizationalUnitName) == subject.unit &&
         (!subject.address || X509_check_ip_asc(certificate, subject.address->to_string().c_str(), 0) == 1);
}

}  // namespace seawall::identity

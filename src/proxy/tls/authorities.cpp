#include "proxy/tls/authorities.hpp"

#include <openssl/x509v3.h>

#include <algorithm>

#include "proxy/tls/certificates.hpp"

namespace seawall::proxy {
namespace {

struct SignedList {
  RevocationList list;
  Certificate signer;  ///< Null unless that is one of the file's authorities.
};

/// What a store owns beside its anchors.
struct Extras {
  static int index() {
    static const int index = X509_STORE_get_ex_new_index(
        0, nullptr, nullptr, nullptr,
        [](void*, void* extras, CRYPTO_EX_DATA*, int, long, void*) { delete static_cast<Extras*>(extras); });
    return index;
  }
  static const Extras& of(const X509_STORE_CTX* verification) {
    return *static_cast<Extras*>(X509_STORE_get_ex_data(X509_STORE_CTX_get0_store(verification), index()));
  }

  std::vector<Certificate> intermediates;
  std::vector<SignedList> lists;
};

Certificate signer_of(X509_CRL* list, const std::vector<Certificate>& authorities) {
  for (const Certificate& one : authorities) {
    if (X509_NAME_cmp(X509_get_subject_name(one.get()), X509_CRL_get_issuer(list)) != 0 ||
        X509_check_ca(one.get()) == 0)
      continue;
    if (X509_CRL_verify(list, X509_get0_pubkey(one.get())) == 1 && X509_up_ref(one.get()) == 1)
      return Certificate(one.get());
    ERR_clear_error();
  }
  return nullptr;
}

/// An authority that gets a new key may keep its name and start its serial numbers again. So a list that has
/// the issuer's name and another key counts only if it is from a successor that has taken the lists over.
bool is_a_namesakes(const SignedList& signed_list, const X509_STORE_CTX* verification) {
  const X509* signer = signed_list.signer.get();
  const X509* issuer = sk_X509_value(X509_STORE_CTX_get0_chain(verification),
                                     X509_STORE_CTX_get_error_depth(verification) + 1);
  if (signer == nullptr || issuer == nullptr) return false;
  const auto is_issuers = [&](const SignedList& one) {
    return one.signer && EVP_PKEY_eq(X509_get0_pubkey(one.signer.get()), X509_get0_pubkey(issuer)) == 1;
  };
  if (X509_subject_name_cmp(signer, issuer) != 0 || is_issuers(signed_list)) return false;
  return ASN1_TIME_compare(X509_get0_notBefore(signer), X509_get0_notBefore(issuer)) <= 0 ||
         std::ranges::any_of(Extras::of(verification).lists, is_issuers);
}

/// A list counts for good, however old, and an authority needs none. OpenSSL's own check would instead shut
/// everyone out when a list is late or missing. Every list is asked, since an indirect one names other
/// issuers.
int check_revocation(int is_good, X509_STORE_CTX* verification) {
  const auto revokes = [&](const SignedList& one) {
    return X509_CRL_get0_by_cert(one.list.get(), nullptr, X509_STORE_CTX_get_current_cert(verification)) ==
               1 &&
           !is_a_namesakes(one, verification);
  };
  if (is_good == 0 || std::ranges::none_of(Extras::of(verification).lists, revokes)) return is_good;
  X509_STORE_CTX_set_error(verification, X509_V_ERR_CERT_REVOKED);
  return 0;
}

/// A chain ends at its first anchor, and nothing above that is checked for revocation or expiry.
bool is_anchor(const Certificate& authority, const std::vector<Certificate>& all) {
  const auto has_issued_it = [&](const Certificate& other) {
    return X509_check_issued(other.get(), authority.get()) == X509_V_OK;
  };
  return X509_self_signed(authority.get(), 0) == 1 || std::ranges::none_of(all, has_issued_it);
}

}  // namespace

void trust_authorities(SSL_CTX* context, std::string_view ca) {
  const std::vector<Certificate> authorities = read_certificates(ca, "the CA file");
  std::vector<SignedList> lists;
  for (RevocationList& list : read_revocation_lists(ca, "the CA file")) {
    Certificate signer = signer_of(list.get(), authorities);
    lists.push_back({std::move(list), std::move(signer)});
  }
  auto* extras = new Extras{.lists = std::move(lists)};
  X509_STORE* store = SSL_CTX_get_cert_store(context);
  X509_STORE_set_ex_data(store, Extras::index(), extras);
  X509_STORE_set_flags(store, X509_V_FLAG_PARTIAL_CHAIN);
  X509_STORE_set_verify_cb(store, check_revocation);
  size_t name_bytes = 0;
  for (const Certificate& authority : authorities) {
    if (is_anchor(authority, authorities)) {
      X509_STORE_add_cert(store, authority.get());
    } else {
      X509_up_ref(extras->intermediates.emplace_back(authority.get()).get());
    }
    SSL_CTX_add_client_CA(context, authority.get());
    name_bytes += 2 + i2d_X509_NAME(X509_get_subject_name(authority.get()), nullptr);
  }
  // The names only help a client to choose its certificate. A handshake holds 64 KiB of them, and some
  // clients take less. With none, a client sends the one that it has.
  constexpr size_t kMostNameBytes = 16'000;
  if (name_bytes > kMostNameBytes) SSL_CTX_set_client_CA_list(context, sk_X509_NAME_new_null());
}

int verify_with_authorities(X509_STORE_CTX* verification, void* /*unused*/) {
  STACK_OF(X509)* sent = X509_STORE_CTX_get0_untrusted(verification);
  STACK_OF(X509)* issuers = sk_X509_new_null();
  // The file's come first, since a peer may send an older copy.
  for (const Certificate& one : Extras::of(verification).intermediates) sk_X509_push(issuers, one.get());
  for (int i = 0; i < sk_X509_num(sent); ++i) sk_X509_push(issuers, sk_X509_value(sent, i));
  X509_STORE_CTX_set0_untrusted(verification, issuers);
  const int result = X509_verify_cert(verification);
  X509_STORE_CTX_set0_untrusted(verification, sent);
  sk_X509_free(issuers);
  return result;
}

bool is_intermediate(const X509_STORE_CTX* verification, const X509* certificate) {
  return std::ranges::any_of(Extras::of(verification).intermediates,
                             [&](const Certificate& one) { return X509_cmp(one.get(), certificate) == 0; });
}

}  // namespace seawall::proxy

#include "proxy/tls/shared_trust.hpp"

#include <fmt/format.h>
#include <openssl/ssl.h>
#include <sys/stat.h>

#include <map>
#include <memory>
#include <mutex>

#include "proxy/keys/digests.hpp"

namespace seawall::proxy {
namespace {

/// A context that serves only to hold a store and its names.
using Trust = std::shared_ptr<SSL_CTX>;

std::string version_of(const char* variable, const char* usual_path) {
  const char* chosen = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe): nothing sets it meanwhile
  struct stat status{};
  ::stat(chosen != nullptr ? chosen : usual_path, &status);
  return fmt::format("{} {}.{} ", status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

std::string name_of(std::string_view ca) {
  if (!ca.empty()) return digest_of(ca);
  return version_of(X509_get_default_cert_file_env(), X509_get_default_cert_file()) +
         version_of(X509_get_default_cert_dir_env(), X509_get_default_cert_dir());
}

/// Returns the living one of that name. If there is none, `made` becomes it.
Trust intern(const std::string& name, Trust made) {
  static std::mutex mutex;
  static std::map<std::string, std::weak_ptr<SSL_CTX>> by_name;
  const std::scoped_lock lock(mutex);
  std::erase_if(by_name, [](const auto& entry) { return entry.second.expired(); });
  if (Trust known = by_name[name].lock()) return known;
  by_name[name] = made;
  return made;
}

void keep_with(SSL_CTX* context, Trust trust) {
  static const int index = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr,
      [](void*, void* kept, CRYPTO_EX_DATA*, int, long, void*) { delete static_cast<Trust*>(kept); });
  SSL_CTX_set_ex_data(context, index, new Trust(std::move(trust)));
}

}  // namespace

void share_trust(SSL_CTX* context, std::string_view ca, void (*read)(SSL_CTX*, std::string_view)) {
  const std::string name = name_of(ca);
  Trust trust = intern(name, nullptr);
  if (!trust) {
    trust.reset(SSL_CTX_new(TLS_method()), SSL_CTX_free);
    ca.empty() ? void(SSL_CTX_set_default_verify_paths(trust.get())) : read(trust.get(), ca);
    trust = intern(name, trust);
  }
  SSL_CTX_set1_cert_store(context, SSL_CTX_get_cert_store(trust.get()));
  SSL_CTX_set_client_CA_list(context, SSL_dup_CA_list(SSL_CTX_get_client_CA_list(trust.get())));
  keep_with(context, std::move(trust));
}

}  // namespace seawall::proxy

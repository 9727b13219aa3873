#include "identity/profile.hpp"

#include <absl/strings/str_split.h>

#include "base/random.hpp"
#include "config/limits.hpp"

namespace seawall::identity {
namespace {

TlsContext make_context(const KeyPair& own, const Certificate& authority, const Path& folder) {
  TlsContext context(SSL_CTX_new(TLS_method()));
  check_openssl(context != nullptr, "set up TLS");
  if (SSL_CTX_use_certificate(context.get(), own.certificate.get()) != 1 ||
      SSL_CTX_use_PrivateKey(context.get(), own.key.get()) != 1) {
    throw InputError("the key and the certificate in {} do not belong together", folder.string());
  }
  X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), authority.get());
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
  // Without a chain, tickets or compatibility records, each flight of a handshake fits one datagram.
  // The group is fixed for that reason too: from 3.5, OpenSSL's own choice has a key share of 1,216 bytes.
  check_openssl(SSL_CTX_set1_groups_list(context.get(), "X25519:P-256") == 1, "set up TLS");
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_clear_options(context.get(), SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  return context;
}

}  // namespace

std::string fingerprint_of(const Path& folder) {
  return fmt::format(
      "{:08x}", stable_hash(read_file(folder / files::kMesh) + read_file(folder / files::kRevoked)) >> 32);
}

std::vector<std::string> read_slots(const Path& folder) {
  const Path file = folder / files::kSlots;
  if (!exists(file)) return {};
  std::vector<std::string> names =
      absl::StrSplit(read_file(file), absl::ByAnyChar("\r\n"), absl::SkipEmpty());
  if (names.size() > config::kGatewaySlots)
    throw InputError("{} has more than {} lines", file.string(), config::kGatewaySlots);
  return names;
}

Profile Profile::load(const Path& folder) {
  const Path description = folder / files::kMesh;
  if (std::error_code error; !exists(description, error)) {
    if (error)
      throw InputError("cannot read {}: {}; run this with sudo", description.string(), error.message());
    throw InputError("cannot find {}; point --config at a folder that `seawall init` wrote",
                     description.string());
  }
  Profile profile{.folder = absolute(folder)};
  profile.mesh_text = read_file(description);
  profile.mesh = config::parse_mesh_config(profile.mesh_text, absolute(description));
  profile.mesh.recorded_slots = read_slots(folder);
  profile.fingerprint = fingerprint_of(folder);
  const std::string revoked = read_file(folder / files::kRevoked);
  for (const auto line : absl::StrSplit(revoked, absl::ByAnyChar("\r\n"), absl::SkipEmpty())) {
    const std::pair<std::string, std::string> entry = absl::StrSplit(line, kWasTheSite);
    profile.revoked_serials.insert(entry.first);
    if (!entry.second.empty()) profile.deleted_sites.insert(entry);
  }

  const KeyPair own = KeyPair::read(folder / files::kOwnStem);
  const auto self = identity_of(own.certificate.get());
  if (!self || !profile.admits(*self)) {
    throw InputError("the certificate in {} is revoked, or is not of a node or user in {}", folder.string(),
                     files::kMesh);
  }
  profile.self = *self;
  profile.authority = read_file(folder / files::kAuthority);
  profile.tls = make_context(own, read_certificate(folder / files::kAuthority), folder);
  if (profile.mesh.find_member(config::node_id(self->name)) != nullptr) {
    profile.knock_key = read_file(folder / files::kKnockKey);
  }
  return profile;
}

bool Profile::admits(const Identity& identity) const {
  const auto matches = [&](const auto& listed) {
    return listed.name == identity.name && listed.role == identity.role;
  };
  const config::Member* member = mesh.find_member(config::node_id(identity.name));
  if (is_user(identity.role) && revoked_user_serials.contains(identity.serial)) return false;
  return !revoked_serials.contains(identity.serial) &&
         (member != nullptr ? matches(*member) : std::ranges::any_of(mesh.users, matches));
}

}  // namespace seawall::identity

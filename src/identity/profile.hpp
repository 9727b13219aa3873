// The folder that `seawall init` writes for each node and user: the mesh's description, and its holder's
// keys.
#pragma once

#include <map>
#include <set>
#include <string>

#include "identity/certificate.hpp"

namespace seawall::identity {

/// The files of a profile. A stem stands for STEM.pem and STEM.key.
namespace files {
constexpr const char* kMesh = "mesh.toml";
constexpr const char* kAuthority = "ca.pem";
constexpr const char* kOwnStem = "node";
constexpr const char* kRevoked = "revoked.txt";
/// A line for each slot of a SYN cookie: the name of its gateway, or "-".
constexpr const char* kSlots = "slots.txt";
/// Nodes only. It marks handshakes as coming from inside the mesh, so that strangers get no answer.
constexpr const char* kKnockKey = "knock.key";
/// Gateways only. It hides the retry ledger's keys and answers.
constexpr const char* kLedgerKey = "ledger.key";
}  // namespace files

/// files::kRevoked has a serial on each line. For a deleted site, another line has this and its name too.
constexpr const char* kWasTheSite = " was the site ";

/// The same for every profile of one `seawall init`, and another once the mesh or the revocations change.
std::string fingerprint_of(const Path& folder);

/// The content of files::kSlots, which a profile of the first release lacks.
std::vector<std::string> read_slots(const Path& folder);

struct Profile {
  Path folder;
  config::MeshConfig mesh;
  std::string mesh_text;  ///< From which it was parsed.
  Identity self;
  std::string authority;  ///< Its certificate, in PEM.
  std::set<std::string>
      revoked_serials;  ///< A running node adds those that it knows of: node/revocations.hpp.
  std::set<std::string> revoked_user_serials;        ///< These count only against users.
  std::map<std::string, std::string> deleted_sites;  ///< Their names, by their last serials.
  std::string fingerprint;
  std::string knock_key;
  /// For both ends of TLS 1.3. It shows our certificate and demands one from the mesh's authority.
  std::shared_ptr<SSL_CTX> tls;
  bool is_standby = false;  ///< See mesh::standby_of(). It is not in the folder.

  /// Throws InputError if a file is missing or bad, or if the mesh does not admit the holder.
  static Profile load(const Path& folder);

  /// Whether the mesh lists this name in this role, and the certificate is not revoked.
  [[nodiscard]] bool admits(const Identity& identity) const;
};

}  // namespace seawall::identity

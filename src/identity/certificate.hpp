// Seawall's certificates say who their holder is: O is the mesh, OU the role and CN the name.
//
// They do not expire, so that no wall clock can part a node from the mesh. They are replaced and revoked.
#pragma once

#include <optional>
#include <string>

#include "base/files.hpp"
#include "config/mesh_config.hpp"
#include "identity/openssl.hpp"

namespace seawall::identity {

struct Identity {
  std::string name;
  config::Role role = config::Role::reader;
  std::string serial;  ///< In hex.
};

/// Nothing if the certificate is not one of Seawall's.
std::optional<Identity> identity_of(const X509* certificate);

Certificate read_certificate(const Path& path);
Key read_key(const Path& path);

struct KeyPair {
  Certificate certificate;
  Key key;

  /// Reads STEM.pem and STEM.key.
  static KeyPair read(const Path& stem);
  void write(const Path& stem) const;
};

struct Subject {
  std::string mesh;
  std::string unit;
  std::string name;
  std::optional<IpAddress> address;  ///< For a server, the address that its clients dial.
};

KeyPair make_authority(const Subject& subject);
KeyPair issue(const KeyPair& authority, const Subject& subject);

/// Whether the certificate came from this authority, and says what `subject` says.
bool is_current(X509* certificate, const KeyPair& authority, const Subject& subject);

}  // namespace seawall::identity

// Turns one description of the mesh into a profile for each node and user.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/files.hpp"

namespace seawall::identity {

constexpr const char* kAuthorityFolder = ".authority";

struct Provisioned {
  std::vector<std::string> issued;   ///< Names that got a new certificate.
  std::vector<std::string> revoked;  ///< Names whose old certificate no longer counts.
  size_t profile_count = 0;
  std::string fingerprint;
  bool is_new_mesh = false;  ///< The folder held no authority, so no running node trusts these profiles.
};

/// Writes OUT/NAME for each node and user, and keeps the authority's keys in OUT/.authority.
///
/// Running it again keeps what still fits. It revokes the certificates of names that have left the
/// description, and replaces those in `renew`. Bad input throws InputError before anything is written.
Provisioned provision(const Path& description, const Path& out, const std::set<std::string>& renew = {});
/// The same, for a description that has been read already, perhaps from a pipe.
Provisioned provision_from(const std::string& text, const Path& description, const Path& out,
                           const std::set<std::string>& renew);

}  // namespace seawall::identity

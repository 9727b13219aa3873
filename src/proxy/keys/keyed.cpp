#include "proxy/keys/keyed.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include "proxy/keys/digests.hpp"

namespace seawall::proxy {

// The same for every step of a chain, since a 307 or 308 changes neither the method nor the body.
std::string Keyed::trace_key() const {
  return "declined-redirect-" +
         absl::BytesToHexString(digest_of(absl::StrJoin({key, method, body_digest}, "\n")));
}

}  // namespace seawall::proxy

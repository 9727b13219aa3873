// The operator's proof that a mesh has never been founded, which no blank disk of a node can give.
//
// `seawall init` writes it once, with a new authority, and the first founding uses it up. It names its own
// inode and time of creation, so a copy that comes back from a backup proves nothing.
#pragma once

#include "base/files.hpp"

namespace seawall::identity {

class FoundingPermit {
 public:
  /// `profiles` is the folder that `seawall init` writes.
  explicit FoundingPermit(const Path& profiles);

  void issue() const;
  [[nodiscard]] bool is_valid() const;
  /// Why it is not valid, for the operator.
  [[nodiscard]] std::string explain() const;
  /// Durably.
  void use_up() const;

 private:
  Path profiles_;
  Path file_;
};

}  // namespace seawall::identity

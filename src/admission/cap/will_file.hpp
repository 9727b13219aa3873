// Keeps what a witness has heard in the runtime directory, so that a dead gateway's share is still inherited
// after a crash or a restart of this node. An outdated will could break the cap, so the file is written
// before each testimony, is deleted if that fails, and counts only within the machine's present boot.
#pragma once

#include "admission/cap/witness.hpp"
#include "base/files.hpp"
#include "base/unique_fd.hpp"

namespace seawall::admission {

class WillFile {
 public:
  /// Gives the witness what its earlier run had heard.
  WillFile(Path path, Witness& witness);

  void save();

 private:
  struct Content {
    std::uint64_t boot = 0;
    std::array<Witness::Will, config::kMaxGateways> wills{};

    bool operator==(const Content&) const = default;
  };

  Path path_;
  const Witness& witness_;
  UniqueFd file_;
  std::uint64_t boot_;
  Content saved_;
};

}  // namespace seawall::admission

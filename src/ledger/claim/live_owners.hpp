// Which owners of attempts are still running, and where, as one lane sees it. They are those that its
// supervisor's KeyOwners lists, and all of any gateway whose session is newer than that list.
#pragma once

#include "ledger/claim/owner_run.hpp"
#include "ledger/ledger.pb.h"

namespace seawall::ledger {

class LiveOwners {
 public:
  explicit LiveOwners(const mesh::Mesh& mesh) : mesh_(mesh) {}

  void follow(const Briefing& briefing) { gateways_ = briefing.gateways(); }

  /// Nothing if it has ended.
  [[nodiscard]] std::optional<mesh::Address> locate(std::uint64_t run) const;
  /// These two know only the list.
  [[nodiscard]] std::vector<std::uint64_t> runs() const;
  [[nodiscard]] std::string name_of(mesh::NodeId id) const;

 private:
  const mesh::Mesh& mesh_;
  google::protobuf::RepeatedPtrField<Briefing::Gateway> gateways_;
};

}  // namespace seawall::ledger

// Steering at a controller. It keeps the atlas loaded, and while this controller leads it runs a Leader.
#pragma once

#include "steering/controller/leader.hpp"

namespace seawall::steering {

class ControllerEnd {
 public:
  ControllerEnd(node::Node& node, store::Store& store, RefuseExport refuse_export, FindAcceptance accepted);

  /// Null unless this controller leads.
  [[nodiscard]] const Scheduler* scheduler() const { return leader_ ? &leader_->scheduler() : nullptr; }

 private:
  void reload_atlas();
  void on_leadership(std::optional<store::Term> term);
  void take_over();
  void on_report(const mesh::Peer& from, ByteView payload);
  void tick(Instant now);
  void publish();

  Services services_;
  std::string atlas_error_;
  std::unique_ptr<Leader> leader_;
  bool reading_ = false;
  std::optional<Lifetime> term_;
  Ticker ticker_;
};

}  // namespace seawall::steering

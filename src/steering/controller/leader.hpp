// Steering for one term of leadership: the scheduler, with the store behind it and the sites before it.
// No order leaves before the state that it comes from has been stored under this term.
#pragma once

#include "base/thread_pool.hpp"
#include "node/node.hpp"
#include "steering/controller/hearsay.hpp"
#include "steering/controller/site_machines.hpp"
#include "steering/controller/witnesses.hpp"
#include "steering/renames.hpp"
#include "steering/wire.hpp"
#include "store/store.hpp"

namespace seawall::steering {

constexpr std::string_view kStateKey = "steering/state";

/// The answer to a call for an export, if the store may have lost the plan since it was last imported.
using RefuseExport = std::function<std::optional<http::Response>(store::Term imported, store::Term doubted,
                                                                 store::Term awaited)>;
/// The last term in which an operator accepted all that the store has.
using FindAcceptance = std::function<store::Term()>;

/// What outlives a term. Storing has a thread of its own, so that it never waits for a search.
struct Services {
  node::Node& node;
  store::Store& store;
  ThreadPool planners;
  ThreadPool writer;
  std::shared_ptr<const Atlas> atlas;
  RefuseExport refuse_export;
  FindAcceptance accepted;
  Hearsay hearsay{node.mesh(), node.config()};
};

using LostModes = std::map<std::string, std::pair<Stamp, std::optional<Mode>>>;

class Leader {
 public:
  /// `stored` is null if nothing has been stored yet. Throws if it cannot be read.
  Leader(Services& services, store::Term term, const nlohmann::json& stored);
  /// Tells those who wait for a commit that it may have failed.
  ~Leader();

  void on_report(config::NodeId from, const wire::Report& report, Instant now);
  void tick(Instant now);
  /// Takes up a new config or atlas.
  void reconfigure(Instant now);

  Scheduler& scheduler() { return *scheduler_; }
  void set_mode(Mode mode);
  /// Takes an exported plan. Throws InputError for a bad one.
  void import(State plan, Instant now);
  /// The term in which that last happened.
  [[nodiscard]] store::Term imported() const { return imported_; }
  /// The last term in which the store was found to lack a mode or an import, or the sites to remember
  /// too little to tell.
  [[nodiscard]] store::Term doubted() const {
    return witnesses_.has_heard_all(*layout_) ? std::max(doubted_, awaited()) : doubted_;
  }
  [[nodiscard]] store::Term awaited() const { return witnesses_.awaited(); }
  /// By SiteIndex.
  [[nodiscard]] const std::vector<SiteMachines>& sites() const { return sites_; }
  [[nodiscard]] const MachineNames& drained_machines() const { return scheduler_->state().drained_machines; }
  /// Takes effect with the next commit().
  void drain_machines(const MachineNames& names, bool drained);
  /// Stores the scheduler's state and sends the orders that follow from it. `done` hears whether that worked.
  void commit(std::function<void(bool)> done = {});

 private:
  void stamp_plan();
  void recall_mode(SiteIndex site, const wire::Orders& orders);
  void list_machines(Instant now);
  void note_signs_of_life(Instant now);
  /// Returns when any of its machines was last heard.
  Instant listen_to(SiteMachines& machines) const;
  void write();
  void send_orders(config::NodeId machine, std::uint64_t question = 0);
  /// `is_judged` if the scheduler has had that report.
  void answer_report(config::NodeId from, SiteIndex site, const wire::Report& report, bool is_judged);
  [[nodiscard]] wire::Orders orders_for(SiteIndex site) const;

  Services& services_;
  store::Term term_;
  std::uint64_t founded_ms_;
  Witnesses witnesses_;
  store::Term imported_;
  store::Term doubted_;
  LostModes lost_modes_;                  // By the site that remembered it.
  std::shared_ptr<const Layout> layout_;  // With every machine in service, unlike the scheduler's.
  Addresses addresses_;                   // Of that layout.
  std::vector<SiteMachines> sites_;
  std::optional<Scheduler> scheduler_;
  std::optional<Lifetime> planning_;  // Ends with the layout that a search is for.

  std::uint64_t generation_ = 0;  // The highest that is in use anywhere.
  bool needs_generation_ = true;
  ExportActions numbered_;  // The orders that have that generation.
  UpstreamFilters numbered_filters_;
  std::map<config::NodeId, wire::Orders> committed_;  // By machine.

  std::uint64_t written_revision_ = 0;
  Instant written_at_;
  bool writing_ = false;
  bool write_wanted_ = false;
  std::vector<std::function<void(bool)>> waiting_;
  std::vector<std::function<void(bool)>> in_this_write_;
  Lifetime lifetime_;
};

}  // namespace seawall::steering

// Steering for one term of leadership: the helm, with the store behind it and the sites before it.
// No order leaves before the state that it comes from has been stored under this term.
#pragma once

#include "base/thread_pool.hpp"
#include "node/node.hpp"
#include "steering/helm.hpp"
#include "steering/wire.hpp"
#include "store/store.hpp"

namespace seawall::steering {

constexpr std::string_view kStateKey = "steering/state";

/// The answer to a call for an export, if the store may have lost the plan since it was last imported.
using RefuseExport = std::function<std::optional<http::Response>(store::Term imported)>;

/// What outlives a term. Storing has a thread of its own, so that it never waits for a search.
struct Services {
  node::Node& node;
  store::Store& store;
  ThreadPool planners;
  ThreadPool writer;
  std::shared_ptr<const Atlas> atlas;
  RefuseExport refuse_export;
};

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

  Helm& helm() { return *helm_; }
  /// Takes an exported plan. Throws InputError for a bad one.
  void import(const nlohmann::json& plan, Instant now);
  /// The term in which that last happened.
  [[nodiscard]] store::Term imported() const { return imported_; }
  /// Stores the helm's state and sends the orders that follow from it. `done` hears whether that worked.
  void commit(std::function<void(bool)> done = {});

 private:
  void on_understudys_report(config::NodeId from, const wire::Report& report, Instant now);
  void note_signs_of_life(Instant now);
  void write();
  void send_orders(SiteIndex site);
  [[nodiscard]] wire::Orders orders_for(SiteIndex site) const;

  Services& services_;
  store::Term term_;
  std::uint64_t founded_ms_;
  store::Term imported_;
  std::shared_ptr<const Layout> layout_;
  std::optional<Helm> helm_;
  std::optional<Lifetime> planning_;  // Ends with the layout that a search is for.

  std::uint64_t generation_ = 0;  // The highest that is in use anywhere.
  bool needs_generation_ = true;
  Levers numbered_;  // The orders that have that generation.
  std::map<config::NodeId, wire::Orders> committed_;

  std::uint64_t written_revision_ = 0;
  Instant written_at_;
  bool writing_ = false;
  bool write_wanted_ = false;
  std::vector<std::function<void(bool)>> waiting_;
  std::vector<std::function<void(bool)>> in_this_write_;
  Lifetime lifetime_;
};

}  // namespace seawall::steering

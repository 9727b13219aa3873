// A controller's part in the ledger. The leader keeps the roster, and in a mesh with too few origins for
// three seats the controllers also vote.
#pragma once

#include "ledger/keys/key_registrar.hpp"
#include "ledger/membership/placement.hpp"
#include "ledger/membership/station.hpp"
#include "store/store.hpp"

namespace seawall::ledger {

class ControllerEnd {
 public:
  ControllerEnd(node::Node& node, store::Store& store);

 private:
  struct Heard {
    Health health;
    Instant at;
  };

  void receive(const mesh::Peer& from, const Envelope& envelope);
  void note_ledgers(const Reaches& kept);
  void tick(Instant now);
  void load();
  [[nodiscard]] PlacementInputs inputs() const;
  [[nodiscard]] PlacementInputs inputs_for_order() const;
  [[nodiscard]] Duration retention(const Healths& healths) const;
  void retire(const http::Request& request, bool retired, const http::Respond& respond);
  void force_change(const http::Request& request, const http::Respond& respond);
  void force_keys(const http::Request& request, const http::Respond& respond);
  void commit(Placement placement, const http::Respond& respond);

  [[nodiscard]] bool is_ready() const;
  /// The stored roster, or until there is one, what mesh.toml asks for.
  [[nodiscard]] Roster in_force() const;
  [[nodiscard]] http::Json describe() const;

  node::Node& node_;
  store::Store& store_;
  std::map<NodeId, Heard> heard_;
  std::map<std::uint64_t, Reach> ledgers_;  ///< The latest word of each that keepers know.
  std::map<std::uint64_t, std::map<NodeId, TermNumber>> last_terms_;  ///< By ledger.
  std::map<NodeId, std::uint64_t> kept_since_ms_;                     ///< By keeper.
  Station station_;
  const Instant started_ = Clock::now();
  Instant committed_;
  bool is_loaded_ = false;  ///< We lead, and the station's roster is no older than the store's.
  bool is_busy_ = false;    ///< With the store.
  std::uint64_t stored_version_ = 0;
  bool has_lost_rosters_ = false;  ///< A node has had a later one than the store.
  Registrar registrar_;
  Placement last_;
  LossClock losses_;
  AbsenceClock absences_;
  std::string last_inputs_;
  Ticker ticker_;
};

}  // namespace seawall::ledger

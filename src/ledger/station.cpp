#include "ledger/station.hpp"

#include <spdlog/spdlog.h>

#include "ledger/roster.hpp"

namespace seawall::ledger {
namespace {

using config::Role;

Path roster_file(const node::Node& node) {
  return node.directories().state / "ledger-roster";
}

/// Only a cache: the controllers repeat it every second, and the voters are safe without it.
Roster load_roster(const Path& file) {
  const std::string bytes = std::filesystem::exists(file) ? read_file(file) : "";
  const auto envelope = unwrap(as_bytes(bytes));
  return envelope ? mesh::decode<Roster>(envelope->body).value_or(Roster()) : Roster();
}

}  // namespace

Station::Station(node::Node& node, Handlers handlers)
    : node_(node),
      handlers_(std::move(handlers)),
      roster_(load_roster(roster_file(node))),
      layout_(current_layout()) {
  node.mesh().on_receive(mesh::Topic::ledger, [this](const mesh::Peer& from, ByteView bytes) {
    receive(from.id, from.role, bytes);
  });
  node.mesh().on_session([this](const mesh::Peer& peer) {
    if (peer.role == Role::site) return;
    if (voter_) voter_->deliver(peer.id, {});
    if (handlers_.on_session) handlers_.on_session(peer.id);
  });
  node.add_need("its vote in the ledger", [this] { return !voter_ || voter_->status().voting; });
  node.on_reload([this] { update_layout(); });
  node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
  seat_voter();
}

bool Station::reachable(NodeId id) const {
  const mesh::Peer* peer = node_.mesh().find_peer(id);
  return id == node_.self().id || (peer != nullptr && peer->reachable);
}

void Station::send(NodeId to, std::string_view bytes) {
  if (to == node_.self().id) return receive(to, node_.self().role, as_bytes(bytes));
  node_.mesh().send_message(to, mesh::Topic::ledger, as_bytes(bytes));
}

void Station::receive(NodeId from, Role role, ByteView bytes) {
  const auto envelope = unwrap(bytes);
  if (!envelope || (role != Role::gateway && role != Role::controller)) return;
  if (envelope->kind == Kind::to_voter) {
    if (voter_) voter_->deliver(from, envelope->body);
  } else if (envelope->kind == Kind::roster) {
    const auto roster = mesh::decode<Roster>(envelope->body);
    if (roster && role == Role::controller) follow(from, *roster);
  } else {
    handlers_.on_message(from, *envelope);
  }
}

void Station::follow(NodeId controller, const Roster& roster) {
  if (roster.version() > roster_.version()) {
    roster_ = roster;
    try {
      write_file(roster_file(node_), wrap(Kind::roster, roster));
    } catch (const Error& error) {
      spdlog::warn("{}", error.what());
    }
    update_layout();
  }
  Health health;
  health.set_roster_version(roster_.version());
  health.set_voting(!voter_ || voter_->status().voting);
  health.set_settled(!voter_ || voter_->status().settled);
  health.set_wish(wish_of(node_.config()));
  send(controller, wrap(Kind::health, health));
}

Layout Station::current_layout() const {
  return Layout(roster_.version() > 0 ? roster_ : roster_of(node_.config()));
}

void Station::update_layout() {
  Layout layout = current_layout();
  if (layout.id() == layout_.id() && retention_ == node_.config().ledger.retention) return;
  layout_ = std::move(layout);
  spdlog::info("the ledger now has {} seats and {} voters", layout_.seat_count(), layout_.members().size());
  seat_voter();
  if (handlers_.on_layout) handlers_.on_layout(layout_);
}

void Station::seat_voter() {
  voter_.reset();
  retention_ = node_.config().ledger.retention;
  if (!layout_.members().contains(node_.self().id)) return;
  const auto send_all = lifetime_.guard([this](const VoterThread::Letters& letters) {
    for (const auto& [to, bytes] : letters) send(to, bytes);
  });
  const auto send_from_loop = [&loop = node_.loop(), send_all](VoterThread::Letters letters) {
    post(loop, std::bind_front(send_all, std::move(letters)));
  };
  voter_.emplace(node_.self().id, layout_, node_.directories().state / "ledger", retention_, send_from_loop);
}

http::Json Station::status() const {
  if (!voter_) return {{"voter", "no seat"}};
  const VoterThread::Status voter = voter_->status();
  http::Json status{{"voter", voter.voting ? "voting" : "merging"}, {"bytes", voter.size_bytes}};
  status["has_all_answers"] = voter.has_all_answers;
  if (voter.full) status["voter"] = "full";
  if (!voter.disk_error.empty()) status.update({{"voter", "disk failed"}, {"error", voter.disk_error}});
  for (const NodeId id : voter.awaited) {
    const config::Member* member = node_.config().find_member(id);
    status["waits_for"].push_back(member != nullptr ? member->name : name_in(roster_, id));
  }
  return status;
}

void Station::collect(node::Metrics& metrics) const {
  if (!voter_) return;
  const VoterThread::Status voter = voter_->status();
  metrics.gauge("ledger_voting", "1 while this node votes on new keys.", voter.voting ? 1 : 0);
  metrics.gauge("ledger_bytes", "The size of this node's copy of the ledger.", voter.size_bytes);
  metrics.counter("ledger_merged_updates_total", "Updates read from other voters' logs.",
                  voter.merged_updates);
}

}  // namespace seawall::ledger

#include "ledger/keeper.hpp"

#include <spdlog/spdlog.h>

#include "identity/profile.hpp"
#include "ledger/wire.hpp"

namespace seawall::ledger {
namespace {

using config::Role;

constexpr Duration kSavePeriod = 1s;

/// The keys are safe without this file, so a node carries on.
void write_or_warn(const Path& file, const Reaches& reaches) {
  try {
    write_file(file, reaches.SerializeAsString());
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace

Keeper::Keeper(node::Node& node)
    : node_(node),
      file_(node.directories().state / "ledger-reach"),
      authority_(node.authority()),
      saver_(std::in_place, node.loop(), 1),
      ticker_(node.loop(), kSavePeriod, [this](Instant) { save(); }) {
  const auto stored = parse<Reaches>(std::filesystem::exists(file_) ? read_file(file_) : "");
  if (!stored || stored->authority() != authority_) return;
  for (const Reach& reach : stored->reaches()) reaches_[reach.gateway()] = reach;
}

Keeper::~Keeper() {
  saver_.reset();
  if (has_news_ || is_saving_) write_or_warn(file_, all());
}

void Keeper::receive(config::NodeId gateway, std::string_view body) {
  auto reach = parse<Reach>(body);
  if (!reach) return;
  reach->set_gateway(gateway.value);
  reach->set_unix_s(std::time(nullptr));
  reaches_[gateway.value] = std::move(*reach);
  has_news_ = true;
}

std::string Keeper::message() const {
  return wrap(Kind::reaches, all());
}

Reaches Keeper::all() const {
  Reaches all;
  all.set_authority(authority_);
  for (const auto& [gateway, reach] : reaches_) {
    if (node_.config().find_gateway(config::NodeId{gateway}) != nullptr ||
        is_recent(reach, node_.config().ledger.retention))
      *all.add_reaches() = reach;
  }
  return all;
}

void Keeper::save() {
  if (is_saving_ || !std::exchange(has_news_, false)) return;
  is_saving_ = true;
  const auto write = [file = file_, reaches = all()] {
    write_or_warn(file, reaches);
    return true;
  };
  saver_->run(write, [this](const Outcome<bool>&) { is_saving_ = false; });
}

SiteKeeper::SiteKeeper(node::Node& site) : keeper_(site) {
  site.mesh().on_receive(mesh::Topic::ledger, [this](const mesh::Peer& from, ByteView bytes) {
    const auto envelope = unwrap(as_text(bytes));
    if (from.role == Role::gateway && envelope && envelope->kind == Kind::reach)
      keeper_.receive(from.id, envelope->body);
  });
  site.mesh().on_session([this, &site](const mesh::Peer& peer) {
    if (peer.role != Role::site)
      site.mesh().send_message(peer.id, mesh::Topic::ledger, as_bytes(keeper_.message()));
  });
}

bool is_recent(const Reach& reach, Duration retention) {
  return std::time(nullptr) - reach.unix_s() <= retention / 1s;
}

}  // namespace seawall::ledger

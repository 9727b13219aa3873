#include "ledger/voter/keeper.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "identity/profile.hpp"
#include "ledger/wire.hpp"

namespace seawall::ledger {
namespace {

using config::Role;

constexpr Duration kSavePeriod = 1s;
/// A disk from before these counts as one that no keeper remembers.
constexpr int kMaxOtherLogs = 8;
constexpr Duration kLongestSave = 1min;

/// Each save makes a new file, so one that is younger than its content is a copy. A snapshot of a whole file
/// system leaves no such trace. Up to 0.4.0 the content has no date, and may have been moved for the upgrade.
bool is_copy(const Path& file, const Reaches& content) {
  if (content.unix_s() == 0) return false;
  struct statx times{};
  if (::statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME | STATX_MTIME, &times) != 0 ||
      (times.stx_mask & STATX_BTIME) == 0)
    return false;
  const auto span = [](const statx_timestamp& time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; };
  const auto born = span(times.stx_btime);
  // Some file systems round the time of a write down to seconds.
  const Duration rounding = times.stx_mtime.tv_nsec == 0 ? 2s : 0s;
  return born > span(times.stx_mtime) + rounding || born > content.unix_s() * 1s + kLongestSave;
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
  for (Reach reach : stored->reaches()) {
    reach.set_is_from_disk(true);
    for (Reach& other : *reach.mutable_other_logs()) other.set_is_from_disk(true);
    reaches_[reach.voter()] = std::move(reach);
  }
  if (!is_copy(file_, *stored)) {
    kept_since_ms_ = stored->kept_since_ms();
    return;
  }
  spdlog::warn("{} is a copy, so this node cannot vouch for the gateways' disks until it has heard from them",
               file_.string());
  for (auto& [voter, reach] : reaches_) {
    reach.set_is_restored(true);
    for (Reach& other : *reach.mutable_other_logs()) other.set_is_restored(true);
  }
}

Keeper::~Keeper() {
  saver_.reset();
  try {
    if (has_news_ || is_saving_) write_file(file_, all().SerializeAsString());
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
}

void Keeper::receive(config::NodeId voter, std::string_view body) {
  auto reach = parse<Reach>(body);
  if (!reach) return;
  reach->set_voter(voter.value);
  reach->set_unix_s(std::time(nullptr));
  if (reach->wants_receipt()) owed_[voter] = reach->serial();
  const auto [kept, is_first] = reaches_.try_emplace(voter.value);
  if (kept->second.ledger() == reach->ledger())
    reach->set_last_term(std::max(reach->last_term(), kept->second.last_term()));
  const bool has_new_term = reach->last_term() > kept->second.last_term();
  if (!is_first) keep_other_logs(*reach, std::move(kept->second));
  kept->second = std::move(*reach);
  has_news_ = true;
  if (is_first || has_new_term || !owed_.empty()) save();
}

std::string Keeper::message() const {
  return wrap(Kind::reaches, all());
}

Reaches Keeper::all() const {
  Reaches all;
  all.set_authority(authority_);
  all.set_kept_since_ms(kept_since_ms_);
  all.set_unix_s(std::time(nullptr));
  for (const auto& [voter, reach] : reaches_) {
    if (node_.config().find_member(config::NodeId{voter}) != nullptr ||
        is_recent(reach, node_.config().ledger.retention))
      *all.add_reaches() = reach;
  }
  return all;
}

void Keeper::save() {
  if (is_saving_ || !std::exchange(has_news_, false)) return;
  is_saving_ = true;
  const auto write = [file = file_, reaches = all()] {
    write_file(file, reaches.SerializeAsString());
    return true;
  };
  saver_->run(write, [this, owed = std::exchange(owed_, {})](const Outcome<bool>& saved) {
    is_saving_ = false;
    if (std::exchange(error_, saved.error) != saved.error && !saved.value) spdlog::warn("{}", error_);
    has_news_ |= !saved.value;
    for (const auto& [voter, serial] : owed) {
      std::string receipt = header_for(Kind::receipt);
      put(receipt, serial);
      if (saved.value) node_.mesh().send_message(voter, mesh::Topic::ledger, as_bytes(receipt));
    }
    if (!owed_.empty()) save();
  });
}

SiteKeeper::SiteKeeper(node::Node& site) : keeper_(site) {
  site.mesh().on_receive(mesh::Topic::ledger, [this](const mesh::Peer& from, ByteView bytes) {
    const auto envelope = unwrap(as_text(bytes));
    if (from.role != Role::site && envelope && envelope->kind == Kind::reach)
      keeper_.receive(from.id, envelope->body);
  });
  site.mesh().on_session([this, &site](const mesh::Peer& peer) {
    if (peer.role != Role::site)
      site.mesh().send_message(peer.id, mesh::Topic::ledger, as_bytes(keeper_.message()));
  });
}

void keep_other_logs(Reach& reach, Reach kept) {
  const auto older = std::exchange(*kept.mutable_other_logs(), {});
  if (kept.first_run() != reach.first_run()) *reach.add_other_logs() = std::move(kept);
  for (const Reach& other : older) {
    if (other.first_run() != reach.first_run() && reach.other_logs_size() < kMaxOtherLogs)
      *reach.add_other_logs() = other;
  }
}

bool is_recent(const Reach& reach, Duration retention) {
  return std::time(nullptr) - reach.unix_s() <= retention / 1s;
}

}  // namespace seawall::ledger

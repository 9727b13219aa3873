#include "tests/ledger/simulation/nemesis.hpp"

namespace seawall::simulation {

using ledger::FakeStore;

Nemesis::Nemesis(Cluster& cluster, Random& random)
    : cluster_(cluster),
      random_(random),
      mean_gap_s_(random.uniform(0.2, 2)),
      start_(cluster.time.now()),
      backups_(cluster.size()) {
  for (size_t from = 0; from < cluster.size(); ++from) {
    for (size_t to = 0; to < cluster.size(); ++to)
      cluster.network.set_delay(from, to, from == to ? 0s : usual_delay());
  }
  cluster.time.after(2s, [this] { strike(); });
}

void Nemesis::note(std::string_view what, size_t node) {
  diary_ += fmt::format("{:8.3f} s  {} {}\n", to_seconds(cluster_.time.now() - start_), what, node);
}

void Nemesis::undo_later(std::function<void()> undo) {
  const double span_s = 0.005 * std::pow(1500, random_.uniform());
  cluster_.time.after(from_seconds(span_s), [this, index = undos_.size()] {
    if (const auto due = std::exchange(undos_[index], {})) due();
  });
  undos_.push_back(std::move(undo));
}

void Nemesis::stop() {
  stopped_ = true;
  for (auto& undo : undos_) {
    if (const auto due = std::exchange(undo, {})) due();
  }
}

void Nemesis::strike() {
  if (stopped_) return;
  for (size_t node = 0; node < cluster_.size(); ++node)
    backups_[node].push_back(cluster_.disks[node].image());
  const size_t node = any_node();
  if (node < cluster_.gateway_count && cluster_.shards > 1 && random_.chance(0.5)) crash_shard(node);
  const std::uint64_t draw = random_.below(46);
  if (draw < 14) {
    crash(node, true);
  } else if (draw < 15) {
    for (size_t each = 0; each < cluster_.size(); ++each) crash(each, each == node);
  } else if (draw < 21) {
    pause(node);
  } else if (draw < 28) {
    partition(node);
  } else if (draw < 35) {
    slow_down(node);
  } else if (draw < 38) {
    spoil_disk(node);
  } else if (draw < 40) {
    retire(node);
  } else if (draw < 43) {
    remove(node);
  } else {
    crash_origin(node);
  }
  cluster_.time.after(from_seconds(random_.exponential(mean_gap_s_)), [this] { strike(); });
}

void Nemesis::crash(size_t node, bool may_lose) {
  if (!cluster_.network.is_up(node)) return;
  const bool loses_disk = may_lose && random_.chance(0.8) && may_lose_disk(node);
  note("kill", node);
  cluster_.kill(node);
  if (loses_disk) lose_disk(node);
  undo_later([this, node] {
    note("start", node);
    cluster_.start(node);
  });
}

void Nemesis::crash_shard(size_t gateway) {
  if (!cluster_.network.is_up(gateway)) return;
  note("kill a shard of", gateway);
  cluster_.kill_shard(gateway, random_.below(cluster_.shards));
}

void Nemesis::crash_origin(size_t node) {
  for (size_t each = 0; node < cluster_.gateway_count && each < cluster_.gateway_count; ++each) {
    if (cluster_.config.gateways()[each]->origin == cluster_.config.gateways()[node]->origin)
      crash(each, true);
  }
}

bool Nemesis::may_lose_disk(size_t node) {
  std::erase_if(lacking_, [&](size_t lacking) { return cluster_.has_caught_up(lacking); });
  const ledger::Layout layout(cluster_.roster());
  const auto lacks = [&](const ledger::Member& member) {
    return member.node.value == node || lacking_.contains(member.node.value);
  };
  for (const ledger::Range range : layout.samples()) {
    for (const ledger::Term& term : layout.history(range).terms) {
      const size_t lacking = std::ranges::count_if(term.members, lacks);
      if (lacking > 0 && lacking >= term.quorum) return false;
    }
  }
  return true;
}

void Nemesis::lose_disk(size_t node) {
  const auto& backups = backups_[node];
  const size_t age = random_.chance(0.5) ? random_.below(3) + 1 : random_.below(2 * backups.size()) + 1;
  note(age < backups.size() ? "old disk at" : "empty disk at", node);
  cluster_.disks[node].restore(age < backups.size() ? backups[backups.size() - 1 - age] : FakeStore::Image());
  lacking_.insert(node);
}

void Nemesis::pause(size_t node) {
  if (!cluster_.network.is_up(node)) return;
  note("pause", node);
  cluster_.network.pause(node);
  undo_later([this, node] {
    note("resume", node);
    cluster_.network.resume(node);
  });
}

void Nemesis::partition(size_t node) {
  note("cut links of", node);
  const bool one_way = random_.chance(0.3);
  for (size_t peer = 0; peer < cluster_.size(); ++peer) {
    if (random_.chance(0.4)) continue;
    cluster_.network.set_cut(node, peer, true);
    cluster_.network.set_cut(peer, node, !one_way);
    undo_later([this, node, peer] {
      if (random_.chance(0.5)) cluster_.network.renew_session(node, peer);
      cluster_.network.set_cut(node, peer, false);
      cluster_.network.set_cut(peer, node, false);
    });
  }
}

void Nemesis::slow_down(size_t node) {
  note("slow links of", node);
  for (size_t peer = 0; peer < cluster_.size(); ++peer) {
    if (peer == node || random_.chance(0.3)) continue;
    cluster_.network.set_delay(node, peer, from_seconds(random_.uniform(0.2, 3)));
    undo_later([this, node, peer] { cluster_.network.set_delay(node, peer, usual_delay()); });
  }
}

void Nemesis::spoil_disk(size_t node) {
  note("failing or full disk at", node);
  FakeStore& disk = cluster_.disks[node];
  disk.failure = static_cast<FakeStore::Failure>(random_.below(3));
  disk.full = disk.failure == FakeStore::Failure::none;
  undo_later([&disk] {
    disk.failure = FakeStore::Failure::none;
    disk.full = false;
  });
}

// Without force, and whatever else is going on.
void Nemesis::retire(size_t node) {
  if (node >= cluster_.gateway_count || retired_.size() + 1 >= cluster_.config.origins.size()) return;
  const std::string origin = cluster_.config.gateways()[node]->origin;
  note("retire the origin of", node);
  retired_.insert(origin);
  cluster_.retirements[origin] = true;
  undo_later([this, node, origin] {
    note("reinstate the origin of", node);
    retired_.erase(origin);
    cluster_.retirements[origin] = false;
  });
}

void Nemesis::remove(size_t node) {
  if (node >= cluster_.gateway_count || !removed_.insert(node).second) return;
  note("remove", node);
  cluster_.set_listed(node, false);
  if (random_.chance(0.5)) crash(node, true);
  undo_later([this, node] {
    note("add", node);
    removed_.erase(node);
    cluster_.set_listed(node, true);
  });
}

}  // namespace seawall::simulation

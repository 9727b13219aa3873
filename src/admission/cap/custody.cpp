#include "admission/cap/custody.hpp"

namespace seawall::admission {

Custody::Custody(node::Node& node, ipc::ShardPool& shards, Counts& counts, TimedShard& own_shard)
    : shards_(shards),
      counts_(counts),
      own_shard_(own_shard),
      unread_file_(node.loop(), node.directories().runtime / "unread", node.directories().state / "unread"),
      unconfirmed_(shards.size()) {
  shards.spare_if([&counts](size_t shard) { return counts.has_any_in_flight(shard); });
}

void Custody::handle(ShardIndex shard, const Note& note) {
  if (note.kind == Note::Kind::settled) {
    unconfirmed_[shard].erase(note.permit);
  } else if (note.kind == Note::Kind::lost) {
    const auto release = [this, id = shards_.id(shard), number = note.permit](void*) {
      if (shards_.id(id.index).generation == id.generation)
        shards_.send(id.index, ipc::Subject::admission, ipc::bytes_of(Order{Order::Kind::release, number}));
    };
    const auto listed = unconfirmed_[shard].find(note.permit);
    handlers_.on_lost(SharedPermit(this, lifetime_.guard(release)), note.application,
                      listed != unconfirmed_[shard].end() ? std::optional(*listed->second) : std::nullopt);
  } else {
    handlers_.on_silence(note.application);
    if (!note.own_end) return;
    const SharedPermit permit = unconfirmed_[shard][note.permit] = std::make_shared<Endpoint>(*note.own_end);
    handlers_.on_unconfirmed(*note.own_end, note.application, permit);
  }
}

void Custody::on_shard_exit(ShardIndex shard) {
  handlers_.on_shard_exit(shard);
  // Its connections stay listed for as long as any of its permits is held.
  const auto unconfirmed = std::make_shared<Unconfirmed>(std::exchange(unconfirmed_[shard], {}));
  int unsent = counts_.left_unread_by(shard);
  for (size_t number = 0; number < Counts::kApplications; ++number) {
    Counts::Sent& sent = counts_.sent[shard][number];
    if (sent.unread <= 0) continue;
    unsent -= sent.unread;
    for (const SharedPermit& permit : take(sent.service % Counts::kServices, sent.unread.exchange(0))) {
      handlers_.on_orphaned(
          std::make_shared<std::pair<SharedPermit, SharedPermit>>(permit, unconfirmed),
          [&](const Endpoint& application) { return counts_.number_of(application) == number; });
    }
  }
  // The rest cool from now on, since a passthrough connection counts before anything is sent on it.
  inherit(std::max(unsent, 0));
  unread_file_.clear_shard(shard);
}

void Custody::ask(std::uint64_t route, std::function<void(SharedPermit)> decide) {
  // It belongs to no service, so that no service's own limits hold it back.
  const Request request{.service = counts_.number_of("(checks)"), .route = route, .exempt = true};
  const auto on_decision = [this, request, decide = std::move(decide)](Decision decision) {
    if (decision.kind != Decision::Kind::go) return decide(nullptr);
    own_shard_.finish(request);
    unread_file_.set(++held_);
    decide(share(request));
  };
  const Instant now = Clock::now();
  own_shard_.request(request, {.deadline = now + kLongWait}, on_decision, now);
  own_shard_.schedule(now);
}

std::vector<SharedPermit> Custody::inherit(size_t count) {
  return take(counts_.number_of("(previous run)"), count);
}

void Custody::adopt(size_t count) {
  for (const SharedPermit& permit : inherit(count))
    handlers_.on_orphaned(permit, [](const Endpoint&) { return true; });
}

std::vector<SharedPermit> Custody::take(size_t service, size_t count) {
  const Request request{.service = service, .exempt = true};
  unread_file_.set(held_ += count);
  std::vector<SharedPermit> permits(count);
  for (SharedPermit& permit : permits) {
    own_shard_.take_permit(request);
    permit = share(request);
  }
  return permits;
}

SharedPermit Custody::share(const Request& request) {
  return {this, lifetime_.guard([this, request](void*) {
            const Instant now = Clock::now();
            counts_.lease.note_wall_clock(wall_clock_lead());
            own_shard_.mark_read(request, now);
            own_shard_.schedule(now);
            unread_file_.set(--held_);
          })};
}

size_t Custody::unread_at(const Endpoint& application) const {
  const size_t number = counts_.number_of(application);
  size_t count = 0;
  for (size_t shard = 0; shard < shards_.size(); ++shard) count += counts_.sent[shard][number].unread;
  return count;
}

Instant Custody::last_read_at(const Endpoint& application) const {
  const size_t number = counts_.number_of(application);
  Instant last;
  for (size_t shard = 0; shard < shards_.size(); ++shard)
    last = std::max(last, counts_.sent[shard][number].last_read.load());
  return last;
}

}  // namespace seawall::admission

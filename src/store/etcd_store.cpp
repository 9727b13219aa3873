#include "store/etcd_store.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "store/checksums.hpp"

namespace seawall::store {
namespace {

constexpr Duration kHousekeepingInterval = 10s;

Entry guard_for(Term term) {
  return {kTermKey, std::to_string(term.value)};
}

struct Lead {
  Mark mark;
  std::shared_ptr<Digest> digest;  ///< Null if this copy of the store is damaged.
};

/// Terms start from the epoch's time and then rise by one, so those of an abandoned store stay below those of
/// the store that replaced it.
Lead take_next_term(const EtcdClient& etcd, Epoch epoch, Term witnessed) {
  const Reading held = read_checked(etcd, kTermKey);
  const Entry before = held.entries.empty() ? Entry{kTermKey, ""} : held.entries.front();
  const Term next =
      std::max({Term{std::stoull("0" + before.value)}.next(), witnessed.next(), Term{epoch.resumed_ms}});
  std::shared_ptr<Digest> digest = begin_term(etcd, held.format, before, guard_for(next));
  return {{epoch, next, etcd.status().committed}, std::move(digest)};
}

/// Unless the copy in which the damage was found has been replaced since.
void give_up_copy(Member& member, MemberId id, const std::string& damaged_key) {
  if (member.serving_status() && member.serving_status()->id == id) member.give_up_damaged_data(damaged_key);
}

}  // namespace

EtcdStore::EtcdStore(node::Node& node, Force force)
    : node_(node),
      readers_(node.loop(), 8),
      writers_(node.loop(), 8),
      member_(node, force),
      ticker_(node.loop(), 50ms, [this](Instant now) { follow_member(now); }) {
  node.add_need("a quorum", [this] { return member_.hears_quorum() && member_.leader(); });
  node.add_need("the last writes, which only an absent controller has",
                [this] { return !member_.is_outdated(); });
  node.add_need("half of the gateways, or the other controllers, to keep a write safe",
                [this] { return !term_ || takes_writes(); });
  node.add_status("store", [this] {
    return http::Json{{"state", member_.describe()},
                      {"leads", term_.has_value()},
                      {"founded_unix_ms", member_.epoch().founded_ms}};
  });
  node.add_metrics([this](node::Metrics& metrics) {
    metrics.gauge("store_serving", "Whether this controller is part of a quorum.",
                  member_.has_quorum() ? 1 : 0);
    metrics.gauge("store_leading", "Whether this controller leads.", term_ ? 1 : 0);
  });
}

void EtcdStore::on_leadership(std::function<void(std::optional<Term>)> handler) {
  handlers_.push_back(std::move(handler));
}

void EtcdStore::follow_member(Instant now) {
  send_writes();
  const auto& status = member_.serving_status();
  if (status && status->is_full && now >= next_freeing_) free_space();
  if (!member_.leads_etcd()) return set_term(std::nullopt);
  // Nodes heed no leader once they have heard a later one, even of an abandoned store.
  if (term_ && member_.witnessed_term() > *term_) set_term(std::nullopt);
  if (!term_ && member_.has_quorum() && !status->is_full) claim_term();
  if (!term_) return;
  // A read finds damage, which a rolling restart would otherwise copy to every controller.
  const bool had_joiner = std::exchange(has_joiner_, member_.has_joiner());
  if (has_joiner_ && !had_joiner) read("", [](const auto&) {});
  if (now >= next_housekeeping_) {
    next_housekeeping_ = now + kHousekeepingInterval;
    keep_house(status->revision);
  }
}

void EtcdStore::claim_term() {
  if (std::exchange(is_claiming_, true)) return;
  const auto take = [etcd = member_.client(), epoch = member_.epoch(), witnessed = member_.witnessed_term()] {
    return take_next_term(etcd, epoch, witnessed);
  };
  writers_.run(take,
               [this, began = Clock::now(), id = member_.serving_status()->id](const Outcome<Lead>& lead) {
                 if (!lead.value || !lead.value->digest) {
                   is_claiming_ = false;
                   if (lead.value) return give_up_copy(member_, id, kDigestFolder);
                   return spdlog::warn("cannot take the lead: {}", lead.error);
                 }
                 confirm(lead.value->mark, WriteKind::term, began, [this, lead = *lead.value](bool counts) {
                   is_claiming_ = false;
                   if (!counts) return;
                   digest_ = lead.digest;
                   set_term(lead.mark.term);
                 });
               });
}

void EtcdStore::confirm(Mark mark, WriteKind kind, Instant began, std::function<void(bool)> done) {
  member_.witness(mark, kind, began,
                  [this, epoch = mark.epoch, term = mark.term, done = std::move(done)](Proof proof) {
                    if (proof == Proof::none || epoch != member_.epoch()) return done(false);
                    if (proof == Proof::witnessed) return done(true);
                    read(kTermKey, [term, done](const std::optional<std::vector<Entry>>& held) {
                      done(held && !held->empty() && held->front().value == guard_for(term).value);
                    });
                  });
}

void EtcdStore::set_term(std::optional<Term> term) {
  if (std::exchange(term_, term) == term) return;
  spdlog::info(term ? fmt::format("leading, in term {}", term->value) : "no longer leading");
  for (const auto& handler : handlers_) handler(term);
  if (!term) member_.abandon_writes();
}

/// Drops old revisions.
void EtcdStore::keep_house(std::uint64_t revision) {
  const std::uint64_t old = std::exchange(revision_to_compact_, revision);
  const auto tidy = [etcd = member_.client(), old, revision] {
    if (old != 0 && old < revision) etcd.compact(old);
    return true;
  };
  writers_.run(tidy, [](const Outcome<bool>& outcome) {
    if (!outcome.value) spdlog::debug("store housekeeping: {}", outcome.error);
  });
}

void EtcdStore::free_space() {
  spdlog::warn("etcd's alarm for its quota is raised; clearing it");
  next_freeing_ = Instant::max();
  const auto free = [etcd = member_.client()] {
    etcd.free_space();
    return true;
  };
  writers_.run(free, [this](const Outcome<bool>& outcome) {
    if (!outcome.value) spdlog::error("cannot free space in the store: {}", outcome.error);
    next_freeing_ = Clock::now() + kHousekeepingInterval;
  });
}

void EtcdStore::read(const std::string& prefix, std::function<void(std::optional<std::vector<Entry>>)> done) {
  if (!member_.serving_status()) return post(node_.loop(), [done] { done(std::nullopt); });
  readers_.run([etcd = member_.client(), prefix] { return read_checked(etcd, prefix); },
               [this, id = member_.serving_status()->id, done = std::move(done)](Outcome<Reading> reading) {
                 if (!reading.value) return done(std::nullopt);
                 if (!reading.value->damaged_key) return done(std::move(reading.value->entries));
                 give_up_copy(member_, id, *reading.value->damaged_key);
                 done(std::nullopt);
               });
}

void EtcdStore::write(Term term, Write write, std::function<void(bool)> done) {
  unsent_.push_back({term, std::move(write), std::move(done)});
  send_writes();
}

void EtcdStore::send_writes() {
  for (auto& [term, write, done] : std::exchange(unsent_, {})) {
    if (term_ != term) {
      post(node_.loop(), [done] { done(false); });
      continue;
    }
    if (!takes_writes()) {
      unsent_.push_back({term, std::move(write), std::move(done)});
      continue;
    }
    const auto finish = [this, term, done = std::move(done)](bool counts) {
      if (!counts && term_ == term) set_term(std::nullopt);
      done(counts);
    };
    writers_.run(
        [etcd = member_.client(), epoch = member_.epoch(), digest = digest_, term,
         write = std::move(write)]() mutable {
          write_checked(etcd, *digest, guard_for(term), std::move(write));
          return Mark{epoch, term, etcd.status().committed};
        },
        [this, term, finish, began = Clock::now()](const Outcome<Mark>& mark) {
          if (mark.value && term_ == term) return confirm(*mark.value, WriteKind::data, began, finish);
          if (!mark.value) spdlog::warn("{}", mark.error);
          finish(false);
        });
  }
}

}  // namespace seawall::store

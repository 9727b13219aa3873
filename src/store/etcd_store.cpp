#include "store/etcd_store.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"

namespace seawall::store {
namespace {

constexpr const char* kTermKey = "/term";
constexpr Duration kHousekeepingInterval = 10s;

Entry guard_for(Term term) {
  return {kTermKey, std::to_string(term.value)};
}

/// The wall clock only ever raises a term. It puts the terms of a store that was founded again, after all its
/// disks were lost, above those that the sites remember.
Term take_next_term(const EtcdClient& etcd) {
  const auto held = etcd.read(kTermKey);
  const Entry before = held.empty() ? Entry{kTermKey, ""} : held.front();
  const std::int64_t unix_s = std::chrono::system_clock::now().time_since_epoch() / 1s;
  const Term next{
      std::max<std::uint64_t>(std::max<std::int64_t>(unix_s, 1), std::stoull("0" + before.value) + 1)};
  if (!etcd.write_if(before, {.puts = {guard_for(next)}}))
    throw Error("another controller took a term first");
  return next;
}

}  // namespace

EtcdStore::EtcdStore(node::Node& node, Force force)
    : node_(node),
      readers_(node.loop(), 8),
      writers_(node.loop(), 8),
      member_(node, force),
      ticker_(node.loop(), 50ms, [this](Instant now) { follow_member(now); }) {
  node.add_need("a quorum", [this] { return member_.serving_status() && member_.leader(); });
  node.add_status("store",
                  [this] { return http::Json{{"state", member_.describe()}, {"leads", term_.has_value()}}; });
  node.add_metrics([this](node::Metrics& metrics) {
    metrics.gauge("store_serving", "Whether this controller is part of a quorum.",
                  member_.serving_status() ? 1 : 0);
    metrics.gauge("store_leading", "Whether this controller leads.", term_ ? 1 : 0);
  });
}

void EtcdStore::on_leadership(std::function<void(std::optional<Term>)> handler) {
  handlers_.push_back(std::move(handler));
}

void EtcdStore::follow_member(Instant now) {
  const auto& status = member_.serving_status();
  if (!status || status->leader != status->id) return set_term(std::nullopt);
  if (!term_) return claim_term();
  if (now >= next_housekeeping_) {
    next_housekeeping_ = now + kHousekeepingInterval;
    keep_house(status->revision);
  }
}

void EtcdStore::claim_term() {
  if (std::exchange(is_claiming_, true)) return;
  writers_.run([etcd = member_.client()] { return take_next_term(etcd); },
               [this](const Outcome<Term>& term) {
                 is_claiming_ = false;
                 if (!term.value) spdlog::warn("cannot take the lead: {}", term.error);
                 set_term(term.value);
               });
}

void EtcdStore::set_term(std::optional<Term> term) {
  if (std::exchange(term_, term) == term) return;
  spdlog::info(term ? fmt::format("leading, in term {}", term->value) : "no longer leading");
  for (const auto& handler : handlers_) handler(term);
}

/// Drops old revisions, and the members of controllers that the config no longer has.
void EtcdStore::keep_house(std::uint64_t revision) {
  const std::uint64_t old = std::exchange(revision_to_compact_, revision);
  const auto tidy = [etcd = member_.client(), controllers = node_.config().controllers, old, revision] {
    for (const EtcdMember& member : etcd.members()) {
      if (std::ranges::count(controllers, member.controller, &config::Controller::name) == 0)
        etcd.remove(member.id);
    }
    if (old != 0 && old < revision) etcd.compact(old);
    return true;
  };
  writers_.run(tidy, [](const Outcome<bool>& outcome) {
    if (!outcome.value) spdlog::debug("store housekeeping: {}", outcome.error);
  });
}

void EtcdStore::read(const std::string& prefix, std::function<void(std::optional<std::vector<Entry>>)> done) {
  if (!member_.serving_status()) return post(node_.loop(), [done] { done(std::nullopt); });
  readers_.run(
      [etcd = member_.client(), prefix] { return etcd.read(prefix); },
      [done = std::move(done)](Outcome<std::vector<Entry>> entries) { done(std::move(entries.value)); });
}

void EtcdStore::write(Term term, Write write, std::function<void(bool)> done) {
  writers_.run([etcd = member_.client(), term,
                write = std::move(write)] { return etcd.write_if(guard_for(term), write); },
               [this, term, done = std::move(done)](const Outcome<bool>& outcome) {
                 const bool committed = outcome.value.value_or(false);
                 if (!outcome.value) spdlog::warn("{}", outcome.error);
                 if (!committed && term_ == term) set_term(std::nullopt);
                 done(committed);
               });
}

}  // namespace seawall::store

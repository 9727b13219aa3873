#include "ledger/voter/receipts.hpp"

#include "ledger/claim/owner.hpp"

namespace seawall::ledger {
namespace {

bool has_term(const Layout& layout, const std::function<bool(const Term&)>& is_meant) {
  return std::ranges::any_of(layout.samples(), [&](Range range) {
    return std::ranges::any_of(layout.history(range).terms, is_meant);
  });
}

std::uint64_t run_of(const Reach& reach) {
  return reach.runs().empty() ? 0 : *reach.runs().rbegin();
}

bool remembers(const Reach& kept) {
  return !kept.runs().empty() && !kept.is_restored();
}

}  // namespace

Receipts::Receipts(NodeId self, std::uint64_t seed, Links links)
    : self_(self), links_(std::move(links)), serial_(seed / 2) {}

void Receipts::configure(Nodes nodes, Layout layout) {
  nodes_ = std::move(nodes);
  layout_ = std::move(layout);
  const TermNumber earlier = std::exchange(last_term_, {});
  for (const Range range : layout_.samples())
    last_term_ = std::max(last_term_, layout_.open_term(range).number);
  serial_ += last_term_ > earlier ? 1 : 0;
  keepers_ = nodes_.controllers;
  keepers_.insert(nodes_.sites.begin(), nodes_.sites.end());
  // With no other host, another node's files are the best that there is.
  if (std::ranges::includes(nodes_.local, keepers_)) nodes_.local.clear();
  nodes_.local.insert(self_);
  const auto is_local = [this](NodeId node) { return nodes_.local.contains(node); };

  controllers_.clear();
  for (const NodeId controller : nodes_.controllers) {
    if (!is_local(controller)) controllers_[controller] = 0;
  }
  sites_ = nodes_.sites;
  std::erase_if(sites_, is_local);
  std::erase_if(named_, [this](const auto& named) { return !sites_.contains(named.first); });
  const bool were_needed = are_needed_;
  are_needed_ = has_term(layout_, [&](const Term& term) {
    const auto own = std::ranges::find(term.members, self_, &Member::node);
    return own != term.members.end() && own->run != 0 &&
           std::cmp_greater_equal(std::ranges::count_if(term.members, is_local, &Member::node), term.quorum);
  });
  if (are_needed_ && !were_needed) named_.clear();  // they were named without a receipt
}

void Receipts::send(Letters letters, Instant now) {
  bool has_claims = false;
  for (Letter& letter : letters) {
    const Envelope envelope = *unwrap(letter.bytes);
    if (envelope.kind == Kind::reach) {
      const std::uint64_t earlier_run = run_of(reach_);
      const bool had_keys = reach_.end() > 0;
      reach_ = *parse<Reach>(envelope.body);
      while (!held_.empty() && run_of(reach_) != earlier_run) give_up_first();
      has_claims = are_needed_ && reach_.wants_receipt();
      if (are_needed_ || !had_keys || run_of(reach_) != earlier_run) ++serial_;  // every keeper is told
      if (!are_needed_) {
        untold_ = nodes_.sites;
        tell(nodes_.controllers, false);
        tell_next_site();
      }
      if (!has_claims) continue;
      want_receipt(now);
      tell(asked_first_, true);
    } else if (envelope.kind == Kind::reply && has_claims) {
      held_.push_back({serial_, now, std::move(letter)});
    } else {
      links_.send(letter.peer, letter.bytes);
    }
  }
}

void Receipts::want_receipt(Instant now) {
  if (confirmed_ >= wanted_) waiting_since_ = now;
  wanted_ = serial_;
}

// A reach takes the place of the keeper's last, which may be all that shows an unchecked disk to be old.
void Receipts::tell(const std::set<NodeId>& keepers, bool wants_receipt) {
  if (checked_run_ == 0 || run_of(reach_) != checked_run_) return;
  reach_.set_serial(serial_);
  reach_.set_last_term(reach_.ledger() == layout_.ledger() ? last_term_.value : 0);
  reach_.set_wants_receipt(wants_receipt);
  reach_.clear_sites();
  for (const auto& [site, first] : named_) reach_.add_sites(site.value);
  const std::string message = wrap(Kind::reach, reach_);
  for (const NodeId keeper : keepers) links_.send(keeper, message);
}

// One that is out of reach is told when it is back.
void Receipts::tell_next_site() {
  const auto is_near = [this](NodeId site) {
    return links_.round_trip(site).value_or(Duration::max()) < Duration::max();
  };
  auto next = std::find_if(untold_.upper_bound(last_told_), untold_.end(), is_near);
  if (next == untold_.end()) next = std::ranges::find_if(untold_, is_near);
  if (next == untold_.end()) return;
  last_told_ = untold_.extract(next).value();
  tell({last_told_}, false);
}

void Receipts::handle_receipt(NodeId keeper, std::string_view body) {
  const Serial serial = take<Serial>(body).value_or(0);
  if (serial <= confirmed_ || serial > serial_) return;
  if (counts(keeper)) confirmed_ = serial;
  if (controllers_.contains(keeper)) {
    controllers_[keeper] = serial;
    for (const auto& one : controllers_) {
      const auto has_it = [&](const auto& other) { return other.second >= one.second; };
      if (std::cmp_greater_equal(std::ranges::count_if(controllers_, has_it), controller_quorum()))
        confirmed_ = std::max(confirmed_, one.second);
    }
  }
  for (; !held_.empty() && held_.front().serial <= confirmed_; held_.pop_front())
    links_.send(held_.front().reply.peer, held_.front().reply.bytes);
  if (!held_.empty()) waiting_since_ = held_.front().since;
}

void Receipts::handle_session(NodeId peer) {
  if (keepers_.contains(peer)) tell({peer}, confirmed_ < wanted_);
}

void Receipts::tick(const Voter::Status& voter, Instant now) {
  if (voter.run != 0 && voter.run != checked_run_ && awaited(voter).empty() && !is_forgotten(voter)) {
    checked_run_ = voter.run;
    ++serial_;
  }
  name_sites(now);
  const bool is_late = confirmed_ < std::exchange(wanted_at_tick_, wanted_);
  if (std::exchange(told_all_, serial_) != serial_ || is_late) tell(keepers_, is_late);
  tell_next_site();
  while (!held_.empty() && now - held_.front().since > kClaimWindow) give_up_first();
}

// A site that has gone is named no more, so that no restart waits for it. The last one that counts stays,
// since only a controller could make another count. Where the controllers cannot, every site is always named.
void Receipts::name_sites(Instant now) {
  const auto earlier = named_;
  const auto distance = [this](NodeId site) {
    return std::pair(!counts(site), links_.round_trip(site).value_or(Duration::max()));
  };
  const auto nearest = std::ranges::min_element(sites_, {}, distance);
  asked_first_.clear();
  for (const auto& [controller, last] : controllers_) asked_first_.insert(controller);
  if (nearest != sites_.end() && counts(*nearest)) asked_first_.insert(*nearest);

  for (const NodeId site : sites_) {
    if (are_needed_ && !can_controllers_confirm()) {
      named_[site] = 0;
    } else if (links_.round_trip(site) || (are_needed_ && asked_first_.contains(site))) {
      named_.try_emplace(site, serial_ + 1);
    } else {
      named_.erase(site);
    }
  }
  if (named_ == earlier) return;
  ++serial_;
  if (!are_needed_) return;
  want_receipt(now);
  tell(keepers_, true);
}

// The owner hears what it would of a failed disk: no votes, and that its updates must be sent again.
void Receipts::give_up_first() {
  const Letter reply = std::move(held_.front().reply);
  held_.pop_front();
  std::string_view body = unwrap(reply.bytes)->body;
  std::string failure = header_for(Kind::reply);
  put(failure, ReplyHead{take<ReplyHead>(body)->batch});
  links_.send(reply.peer, failure);
}

// A run has a seat only if its disk has been checked, was not needed, or has been done without.
bool Receipts::needs_check(std::uint64_t run) const {
  return run != 0 && run != checked_run_ &&
         !has_term(layout_, [&](const Term& term) { return term.has({self_, run}); });
}

bool Receipts::is_forgotten(const Voter::Status& voter) const {
  const auto vouches = [this](const auto& kept) {
    return !nodes_.local.contains(kept.first) && remembers(kept.second);
  };
  return expects_reach_ && needs_check(voter.run) && std::ranges::none_of(voter.kept, vouches);
}

std::set<NodeId> Receipts::awaited(const Voter::Status& voter) const {
  // A disk that is opened again is checked against this process's own memory.
  if (checked_run_ != 0 || !needs_check(voter.run)) return {};
  const auto is_heard = [&](NodeId keeper) { return voter.kept.contains(keeper); };
  const auto is_current = [&](NodeId keeper) {
    return is_heard(keeper) && remembers(voter.kept.at(keeper)) && !voter.kept.at(keeper).is_from_disk();
  };
  std::set<NodeId> named;
  for (const auto& [keeper, reach] : voter.kept) {
    for (const std::uint32_t site : reach.sites()) named.insert({site});
  }
  std::set<NodeId> awaited = named;
  if (are_needed_ && !can_controllers_confirm()) awaited.insert(sites_.begin(), sites_.end());
  const auto most_controllers = [this](const auto& is_meant) {
    return 2 * std::ranges::count_if(nodes_.controllers, is_meant) > std::ssize(nodes_.controllers);
  };
  const bool rests_on_disks = !most_controllers(is_current) || std::ranges::any_of(awaited, [&](NodeId site) {
    return is_heard(site) && !is_current(site);
  });
  if (expects_reach_ && rests_on_disks) awaited.insert(keepers_.begin(), keepers_.end());
  if (!most_controllers(is_heard)) awaited.insert(nodes_.controllers.begin(), nodes_.controllers.end());
  std::erase_if(awaited, [&](NodeId keeper) {
    return is_heard(keeper) && (!are_needed_ || !named.contains(keeper) || remembers(voter.kept.at(keeper)));
  });
  return awaited;
}

}  // namespace seawall::ledger

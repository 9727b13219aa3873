#include "ledger/membership/placement.hpp"

#include <fmt/format.h>

#include "ledger/membership/retention.hpp"
#include "ledger/membership/seating.hpp"

namespace seawall::ledger {
namespace {

/// Claims may be on any one of these nodes, so all of them must be read.
History history_of_unknown(const std::set<NodeId>& nodes, TermNumber number) {
  History history{.terms = {{number, 1}}};
  for (const NodeId node : nodes) history.terms[0].members.push_back({node});
  return history;
}

std::set<NodeId> open_members(const Layout& layout) {
  std::set<NodeId> nodes;
  for (const Range range : layout.samples()) {
    for (const Member& member : layout.open_term(range).members) nodes.insert(member.node);
  }
  return nodes;
}

class Placer {
 public:
  Placer(const Roster& current, const PlacementInputs& inputs, std::uint64_t last_version)
      : current_(current), inputs_(inputs), last_version_(last_version), next_(current) {
    for (const auto& [node, health] : inputs.healths) {
      if (health.run() != 0 && health.complete_size() == kRangeCount)
        voters_[node] = {&health, decode_ranges(health.whole_ranges())};
      result_.has_unchecked_disks |= !health.awaited_keepers().empty();
    }
  }

  Placement run() && {
    take_nodes();
    const Seats seats(next_);
    const Layout layout(current_);
    const bool is_first = current_.histories().empty();
    const bool lacks_past = take_predecessors() || (is_first && have_most_imports_failed(seats));
    find_unsure_sites();
    if (!is_first && (is_replaced() || has_store_restarted())) {
      look_for_missed_terms(Seats(current_));
      look_for_missed_terms(Seats(with_nodes_of(inputs_.wish, current_)));
    }
    for (const auto& [node, term] : inputs_.last_terms) {
      if (term.value <= current_.version()) continue;
      may_lack_terms_ = lacks_terms_ = true;
      if (!voters_.contains(node) && !name_of(node).empty()) may_have_terms_.insert(node);
    }
    const Seating seating(seats);
    ByRange<History> histories;
    for (Range range = 0; range < kRangeCount; ++range) {
      histories[range] = is_first ? first_history() : layout.history(range);
      if (lacks_past) histories[range] = history_of_lost(histories[range]);
      advance(histories[range], range, seats, seating);
    }
    if (result_.stuck_ranges > 0) describe_stuck(is_first);
    // Until the first roster is stored, a mistake in the file can simply be mended.
    if (is_first && !result_.obstacle.empty()) return std::move(result_);
    // A new version could hide the roster that an absent node has.
    if (may_lack_terms_ && result_.stuck_ranges > 0) return std::move(result_);

    next_.set_checked_for(std::max(current_.checked_for(), inputs_.replaced_ms));
    if (result_.stuck_ranges == 0) note_check();
    if (result_.stuck_ranges == 0) next_.set_retention_s(longest_retention_s(current_, inputs_.healths));
    set_histories(next_, histories);
    name_former_voters();
    name_returns();
    next_.clear_controllers_leaving();
    if (inputs_.key_record) *next_.mutable_key_record() = *inputs_.key_record;
    if (is_first) next_.set_ledger(inputs_.new_ledger);
    if (next_.SerializeAsString() != current_.SerializeAsString()) {
      next_.set_version(new_term().value);
      result_.next = std::move(next_);
    }
    return std::move(result_);
  }

 private:
  /// A loss is possible while a disk has yet to be checked against its keepers.
  enum class Loss : std::uint8_t { certain, possible };

  struct Voter {
    const Health* health = nullptr;
    RangeSet whole;
  };

  /// Versions rise by two, which leaves a number for a history_of_unknown().
  [[nodiscard]] TermNumber spare_term() const { return {static_cast<std::uint32_t>(last_version_ + 1)}; }
  [[nodiscard]] TermNumber new_term() const { return spare_term().next(); }

  [[nodiscard]] TermNumber complete(const Voter& voter, Range range) const {
    return {voter.health->ledger() == current_.ledger() ? voter.health->complete(range) : 0};
  }

  // A voter is of no use to gateways whose files lack it, and more seats are of no use until they are filled.
  void take_nodes() {
    const Roster wished = with_nodes_of(inputs_.wish, current_);
    const std::uint64_t wish = hash_of(inputs_.wish);
    const bool differs = wished.SerializeAsString() != current_.SerializeAsString();
    for (const NodeId node : differs && !inputs_.force ? Seats(wished).nodes() : std::set<NodeId>()) {
      const auto health = inputs_.healths.find(node);
      if (health == inputs_.healths.end()) {
        if (name_in(current_, node).empty()) result_.obstacle = name_in(wished, node) + " is not up";
      } else if (health->second.wish() != wish) {
        result_.obstacle = name_in(wished, node) + " has another mesh.toml";
      }
    }
    if (result_.obstacle.empty() || current_.version() == 0) next_ = wished;
    for (const auto& [name, retired] : inputs_.retirements) {
      if (Roster::Origin* origin = find_origin(next_, name)) origin->set_retired(retired);
    }
  }

  /// The disks may hold keys from before there were terms, or from a ledger whose roster is lost.
  [[nodiscard]] History first_history() const {
    const Roster& earlier = current_.version() > 0 ? current_ : next_;
    std::set<NodeId> nodes = Seats(earlier).nodes();
    for (const Roster::Node& controller : earlier.controllers()) {
      if (earlier.controllers_leaving()) nodes.insert({controller.id()});
    }
    return history_of_unknown(nodes, spare_term());
  }

  /// Whether it is news that the mesh had another ledger, whose keys have not expired.
  bool take_predecessors() {
    for (const std::uint64_t ledger : inputs_.ledgers) {
      if (ledger != current_.ledger() && std::ranges::count(current_.predecessors(), ledger) == 0)
        next_.add_predecessors(ledger);
    }
    return next_.predecessors_size() > current_.predecessors_size();
  }

  /// A voter that has been in a ledger has been refilled since.
  [[nodiscard]] bool have_most_imports_failed(const Seats& seats) const {
    const auto has_failed = [](const auto& voter) {
      return voter.second.health->import_failed() && voter.second.health->ledger() == 0;
    };
    return std::cmp_greater_equal(std::ranges::count_if(voters_, has_failed), seats.majority());
  }

  void find_unsure_sites() {
    for (const auto& [site, kept_since_ms] : inputs_.sites) {
      if (!kept_since_ms || *kept_since_ms > current_.checked_keepers()) unsure_sites_.insert(site);
    }
    for (const std::string& site : current_.checked_sites()) {
      if (!inputs_.sites.contains(site)) unsure_sites_.insert(site);
    }
    // A site may have come and gone since a snapshot of a controller's disk, which looks like a reboot.
    for (const auto& [serial, site] : inputs_.deleted_sites) {
      if (!is_deletion_checked(serial)) unsure_sites_.insert(site);
    }
  }

  [[nodiscard]] bool is_deletion_checked(const std::string& serial) const {
    return std::ranges::count(current_.checked_deletions(), serial) > 0;
  }

  /// A roster of 0.4.0 names no start, but it is the last if most controllers have run ever since.
  [[nodiscard]] bool has_store_restarted() const {
    if (current_.checked_start() == inputs_.resumed_ms) return false;
    if (current_.checked_start() != 0) return true;
    const Layout layout(current_);
    const auto is_seated = [&](const Roster::Node& controller) {
      const auto voter = voters_.find({controller.id()});
      return voter != voters_.end() && layout.ranges_of({voter->first, voter->second.health->run()}).any();
    };
    return std::ranges::count_if(current_.controllers(), is_seated) * 2 <= current_.controllers_size();
  }

  [[nodiscard]] bool is_replaced() const { return current_.checked_for() < inputs_.replaced_ms; }

  /// A claim in a later term is known, with its roster, to nodes in a majority of seats, and that term to its
  /// client's site. The controllers' seat does not count, since their disks are what may have been lost.
  void look_for_missed_terms(const Seats& seats) {
    const auto is_gateway = [&](NodeId node) {
      const auto lists = [node](const Roster& roster) {
        return std::ranges::count(roster.controllers(), node.value, &Roster::Node::id) > 0;
      };
      return !lists(current_) && !lists(inputs_.wish);
    };
    std::set<NodeId> absent = seats.nodes();
    std::erase_if(absent, [&](NodeId node) { return !is_gateway(node) || voters_.contains(node); });
    if (!is_replaced() && absent.empty() && unsure_sites_.empty()) return;
    const Layout layout(current_);
    const auto cannot_tell = [&](NodeId node) {
      if (!is_gateway(node) || absent.contains(node)) return true;
      const Health& health = *voters_[node].health;
      if (health.ledger() != current_.ledger()) return true;
      const bool was_blank = std::ranges::max(health.complete()) == 0;
      // No site's word excuses an absent gateway: a profile that has gone back lacks the newer sites.
      return (!absent.empty() || (!unsure_sites_.empty() && (is_replaced() || was_blank))) &&
             layout.ranges_of({node, health.run()}).none();
    };
    if (!seats.have_majority(cannot_tell)) return;
    may_lack_terms_ = true;
    may_have_terms_.merge(absent);
  }

  void note_check() {
    next_.set_checked_start(inputs_.resumed_ms);
    next_.clear_checked_sites();
    for (const auto& [site, kept_since_ms] : inputs_.sites) {
      next_.add_checked_sites(site);
      next_.set_checked_keepers(std::max(next_.checked_keepers(), kept_since_ms.value_or(0)));
    }
    for (const auto& [serial, site] : inputs_.deleted_sites) {
      if (!is_deletion_checked(serial)) next_.add_checked_deletions(serial);
    }
  }

  /// The same nodes with a past that none of them knows.
  [[nodiscard]] History history_of_lost(const History& history) const {
    const std::vector<NodeId> nodes = history.nodes();
    History lost = history_of_unknown({nodes.begin(), nodes.end()}, spare_term());
    lost.base = spare_term();
    return lost;
  }

  /// A gateway that drains may run for minutes yet, so it votes if there is no majority without it. Beside a
  /// controller it does not leave its seat empty, since nobody could seat it again once that one was lost.
  std::vector<NodeId> choose_voters(Range range, const Seats& seats, const Seating& seating) {
    const auto is_willing = [&](NodeId node) {
      return voters_.contains(node) && voters_[node].health->willing();
    };
    std::vector<NodeId> willing = seating.place(range, is_willing);
    const bool has_controller = std::ranges::any_of(next_.controllers(), [&](const Roster::Node& controller) {
      return std::ranges::count(willing, NodeId{controller.id()}) > 0;
    });
    if (willing.size() >= (has_controller ? seats.count() : seats.majority())) return willing;
    std::vector<NodeId> running = seating.place(range, [&](NodeId node) {
      return is_willing(node) || (voters_.contains(node) && voters_[node].health->is_stopping());
    });
    return running.size() > willing.size() ? running : willing;
  }

  /// Voters that have restarted know a term between them only if fewer than a quorum have lost its votes.
  [[nodiscard]] bool has_lost_a_quorum(const History& history, const Witnesses& witnesses, Loss loss) const {
    const auto has_lost_votes = [&](const Member& member) {
      const auto voter = voters_.find(member.node);
      if (member.run == 0 || voter == voters_.end()) return false;
      if (loss == Loss::possible && !voter->second.health->awaited_keepers().empty()) return true;
      const auto& runs = voter->second.health->runs();
      return !runs.empty() && std::ranges::count(runs, member.run) == 0;
    };
    return std::ranges::any_of(history.terms, [&](const Term& term) {
      return std::ranges::none_of(witnesses,
                                  [&](const Witness& one) { return one.complete > term.number; }) &&
             std::cmp_greater_equal(std::ranges::count_if(term.members, has_lost_votes), term.quorum);
    });
  }

  void advance(History& history, Range range, const Seats& seats, const Seating& seating) {
    drop_past(history, range);
    Term wanted{new_term(), seats.majority()};
    for (const NodeId node : choose_voters(range, seats, seating))
      wanted.members.push_back({node, voters_[node].health->run()});
    const bool has_quorum = wanted.members.size() >= wanted.quorum;

    Witnesses witnesses;
    std::set<NodeId> heard;
    std::set<NodeId> unheard = may_have_terms_;
    for (const NodeId node : history.nodes()) {
      const auto voter = voters_.find(node);
      (voter == voters_.end() ? unheard : heard).insert(node);
      if (voter == voters_.end()) continue;
      witnesses.push_back({{node, voter->second.health->run()}, complete(voter->second, range)});
    }

    for (const Witness& witness : witnesses) {
      if (!wanted.has(witness.member)) wanted.bystanders.push_back(witness.member);
    }
    History extended = history;
    extended.terms.push_back(wanted);
    const bool has_past =
        extended.past_is_known_to(witnesses) && !has_lost_a_quorum(history, witnesses, Loss::certain);
    const bool may_be_known = has_past && !may_lack_terms_;
    const bool is_known = may_be_known && !has_lost_a_quorum(history, witnesses, Loss::possible);
    const bool differs = wanted.members != history.open().members || wanted.quorum != history.open().quorum;
    if (has_quorum && is_known) {
      if (differs || !history.decides(witnesses)) history = std::move(extended);
    } else if (has_quorum && (inputs_.force || (unheard.empty() && inputs_.expired[range]))) {
      history = history_of_unknown(heard, spare_term());
      history.terms.push_back(std::move(wanted));
      result_.waived_ranges += inputs_.force ? 1 : 0;
      for (const NodeId node : may_be_known ? std::set<NodeId>() : unheard)
        result_.given_up.insert(name_of(node));
    } else if (!history.decides(witnesses)) {
      ++result_.stuck_ranges;
      result_.lost[range] = has_quorum && unheard.empty();
      const bool has_lost_terms = lacks_terms_ || (may_lack_terms_ && is_replaced());
      is_loss_certain_ |=
          result_.lost[range] && (!has_past || (has_lost_terms && !result_.has_unchecked_disks));
      awaited_.merge(unheard);
    }
    result_.moving_ranges += history.terms.size() > 1 ? 1 : 0;
  }

  /// Earlier terms' nodes are asked and read until every member can do without them. Force does without the
  /// answers that only nodes that are down have.
  void drop_past(History& history, Range range) {
    const Term open = history.open();
    const bool needs_answers = !inputs_.force || std::ranges::all_of(history.nodes(), [&](NodeId node) {
      return voters_.contains(node);
    });
    const auto is_whole = [&](const Member& member) {
      const auto voter = voters_.find(member.node);
      return voter != voters_.end() && voter->second.health->run() == member.run &&
             (voter->second.whole[range] || !needs_answers) && complete(voter->second, range) >= open.number;
    };
    if (std::ranges::all_of(open.members, is_whole))
      history = {open.number, {{open.number, open.quorum, open.members}}};
  }

  void describe_stuck(bool is_first) {
    std::set<std::string> names;
    for (const NodeId node : awaited_) names.insert(name_of(node));
    const std::string awaited = fmt::format("some keys may be known only to {}", fmt::join(names, " and "));
    if (result_.lost.any()) {
      result_.obstacle = fmt::format(
          "{}, so {} of {} ranges refuse requests for one retention, or until "
          "`seawall ledger force-change` lets retries with those keys run again",
          is_loss_certain_ ? "too many disks have lost keys" : describe_unchecked(), result_.lost.count(),
          kRangeCount);
      if (!names.empty()) result_.obstacle += "; and " + awaited;
    } else if (names.empty()) {
      result_.obstacle = "too few seats have a voter that can take keys";
    } else if (is_first) {
      result_.obstacle = *names.begin() + " is not up";
    } else {
      result_.obstacle = awaited;
      if (result_.has_unchecked_disks) result_.obstacle += "; and " + describe_unchecked();
    }
    std::set<std::string> silent = may_lack_terms_ ? unsure_sites_ : std::set<std::string>();
    std::erase_if(silent, [this](const std::string& site) {
      return inputs_.sites.contains(site) && inputs_.sites.at(site).has_value();
    });
    if (!silent.empty())
      result_.obstacle += fmt::format("; and {} may know of later voters", fmt::join(silent, " and "));
    if (!is_first && !names.empty()) {
      result_.obstacle += fmt::format("; if they are gone, run `seawall ledger force-change --without {}`",
                                      fmt::join(names, " "));
    }
  }

  [[nodiscard]] std::string describe_unchecked() const {
    std::set<std::string> keepers;
    std::set<std::string> voters;
    for (const auto& [node, voter] : voters_) {
      const auto& awaited = voter.health->awaited_keepers();
      keepers.insert(awaited.begin(), awaited.end());
      if (!awaited.empty()) voters.insert(name_of(node));
    }
    if (voters.empty()) return "the controllers' store may be an old copy";
    return fmt::format("the disk of {} may be an old copy until it has heard from {}",
                       fmt::join(voters, " and "), fmt::join(keepers, " and "));
  }

  [[nodiscard]] std::string name_of(NodeId node) const {
    const std::string name = name_in(inputs_.wish, node);
    return name.empty() ? name_in(current_, node) : name;
  }

  void name_former_voters() {
    next_.clear_former();
    const Layout layout(next_);
    for (const NodeId node : layout.all_voters()) {
      if (!name_in(next_, node).empty()) continue;
      Roster::Node& former = *next_.add_former();
      former.set_name(name_in(current_, node));
      former.set_id(node.value);
    }
  }

  /// Each is named for as long as that run is up.
  void name_returns() {
    next_.clear_returns();
    for (const NodeId node : open_members(Layout(next_))) {
      if (!voters_.contains(node)) continue;
      const std::uint64_t run = voters_[node].health->run();
      const auto named = std::ranges::find(current_.returns(), run, &Roster::Return::run);
      const auto absence = inputs_.absences.find(node);
      if (named != current_.returns().end()) {
        *next_.add_returns() = *named;
      } else if (absence != inputs_.absences.end()) {
        Roster::Return& back = *next_.add_returns();
        back.set_run(run);
        back.set_left_in(absence->second.since.value);
        back.set_away_s(absence->second.span / 1s);
      }
    }
  }

  const Roster& current_;
  const PlacementInputs& inputs_;
  std::uint64_t last_version_;
  std::map<NodeId, Voter> voters_;
  std::set<NodeId> awaited_;
  std::set<NodeId> may_have_terms_;     ///< Absent nodes that may know of terms which the roster lacks.
  std::set<std::string> unsure_sites_;  ///< They are unheard, or may have forgotten a term.
  bool may_lack_terms_ = false;
  bool lacks_terms_ = false;  ///< By a keeper's word.
  bool is_loss_certain_ = false;
  Roster next_;
  Placement result_;
};

}  // namespace

Placement place_ranges(const Roster& current, const PlacementInputs& inputs) {
  Placement placement = Placer(current, inputs, current.version()).run();
  std::uint64_t least = inputs.least_version;
  for (const auto& [node, term] : inputs.last_terms) least = std::max<std::uint64_t>(least, term.value);
  const bool skips = least > current.version() && placement.next && placement.stuck_ranges == 0 &&
                     !current.histories().empty();
  return skips ? Placer(current, inputs, least).run() : placement;
}

void LossClock::note(const Roster& roster, const RangeSet& lost, Instant now) {
  const Layout layout(roster);
  std::erase_if(losses_,
                [&](const auto& loss) { return loss.second.term != layout.open_term(loss.first).number; });
  for (const Range range : ranges_in(lost))
    losses_.try_emplace(range, Loss{layout.open_term(range).number, now});
}

RangeSet LossClock::expired(const Roster& roster, Duration retention, Instant now) const {
  RangeSet expired;
  if (losses_.empty()) return expired;
  const Layout layout(roster);
  for (const auto& [range, loss] : losses_)
    expired[range] = loss.term == layout.open_term(range).number && now - loss.since > retention;
  return expired;
}

void AbsenceClock::note(const Roster& roster, bool ledger_runs, Instant now) {
  constexpr Duration kLongestPause = 2s;  // after which another controller may have led
  const Duration pause = now - std::exchange(noted_, now);
  const std::uint64_t earlier = std::exchange(version_, roster.version());
  // A node may have come and gone in a roster that was missed.
  if (version_ > earlier + 2) absences_.clear();
  for (auto& [node, absence] : absences_) absence.span += ledger_runs && pause < kLongestPause ? pause : 0s;
  if (version_ == earlier) return;
  for (const NodeId node : Seats(roster).nodes())
    absences_.try_emplace(node, Absence{{static_cast<std::uint32_t>(version_)}});
  for (const NodeId node : open_members(Layout(roster))) absences_.erase(node);
}

}  // namespace seawall::ledger

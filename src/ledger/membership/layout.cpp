#include "ledger/membership/layout.hpp"

#include <map>

namespace seawall::ledger {
namespace {

size_t members_among(const Witnesses& witnesses, const Term& term) {
  return std::ranges::count_if(witnesses, [&](const Witness& witness) { return term.has(witness.member); });
}

// Every quorum has one of any so many members. Those that have restarted may have lost their votes, though
// never a whole quorum's at one time. So they count only all together, in runs that overlapped.
bool is_known_to(const Witnesses& witnesses, const Term& term, const Term& open) {
  const auto is_heard = [&](const Member& member) {
    return std::ranges::any_of(witnesses, [&](const Witness& one) {
      return one.member.node == member.node &&
             (open.has(one.member) || std::ranges::count(open.bystanders, one.member) > 0);
    });
  };
  return members_among(witnesses, term) + term.quorum > term.members.size() ||
         std::ranges::all_of(term.members, is_heard);
}

using StoredMembers = google::protobuf::RepeatedPtrField<Roster::Voter>;

std::vector<Member> read_members(const StoredMembers& stored) {
  std::vector<Member> members;
  for (const Roster::Voter& voter : stored) members.push_back({{voter.node()}, voter.run()});
  return members;
}

void write_members(const std::vector<Member>& members, StoredMembers& stored) {
  for (const Member& member : members) {
    Roster::Voter& voter = *stored.Add();
    voter.set_node(member.node.value);
    voter.set_run(member.run);
  }
}

History read_history(const Roster::History& stored) {
  History history{.base = {stored.base()}};
  for (const Roster::Term& term : stored.terms())
    history.terms.push_back(
        {{term.number()}, term.quorum(), read_members(term.members()), read_members(term.bystanders())});
  return history;
}

}  // namespace

std::vector<NodeId> History::nodes() const {
  std::set<NodeId> nodes;
  for (const Term& term : terms) {
    for (const Member& member : term.members) nodes.insert(member.node);
  }
  return {nodes.begin(), nodes.end()};
}

bool History::past_is_known_to(const Witnesses& witnesses) const {
  TermNumber complete;
  for (const Witness& witness : witnesses) complete = std::max(complete, witness.complete);
  return complete >= base && std::all_of(terms.begin(), terms.end() - 1, [&](const Term& term) {
           return term.number < complete || is_known_to(witnesses, term, open());
         });
}

bool History::is_quorum(const Witnesses& witnesses) const {
  return members_among(witnesses, open()) >= std::max<size_t>(open().quorum, 1);
}

Layout::Layout(const Roster& roster) : ledger_(roster.ledger()), groups_{{.history = {.terms = {Term()}}}} {
  for (const Roster::History& stored : roster.histories()) {
    if (stored.terms().empty()) continue;
    for (const Range range : ranges_in(decode_ranges(stored.ranges()))) group_of_[range] = groups_.size();
    Group& group = groups_.emplace_back(Group{read_history(stored)});
    group.nodes = group.history.nodes();
    all_voters_.insert(group.nodes.begin(), group.nodes.end());
  }
}

RangeSet Layout::ranges_of(Member member) const {
  RangeSet ranges;
  for (Range range = 0; range < kRangeCount; ++range) ranges[range] = open_term(range).has(member);
  return ranges;
}

std::vector<Range> Layout::samples() const {
  std::vector<Range> samples;
  std::set<size_t> seen;
  for (Range range = 0; range < kRangeCount; ++range) {
    if (seen.insert(group_of_[range]).second) samples.push_back(range);
  }
  return samples;
}

void set_histories(Roster& roster, const ByRange<History>& histories) {
  std::map<History, RangeSet> groups;
  for (Range range = 0; range < kRangeCount; ++range) groups[histories[range]].set(range);
  roster.clear_histories();
  for (const auto& [history, ranges] : groups) {
    Roster::History& stored = *roster.add_histories();
    stored.set_ranges(encode_ranges(ranges));
    stored.set_base(history.base.value);
    for (const Term& term : history.terms) {
      Roster::Term& stored_term = *stored.add_terms();
      stored_term.set_number(term.number.value);
      stored_term.set_quorum(term.quorum);
      write_members(term.members, *stored_term.mutable_members());
      write_members(term.bystanders, *stored_term.mutable_bystanders());
    }
  }
}

}  // namespace seawall::ledger

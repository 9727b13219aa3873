#include "ledger/voter/follower.hpp"

namespace seawall::ledger {
namespace {

constexpr Duration kPollPeriod = 100ms;
constexpr Duration kRoundPeriod = 1s;
/// A pull that is not answered by then is made again, and the source is done without meanwhile.
constexpr Duration kPullTimeout = 7s;
/// Ranges whose places in a log are this close share a pull, and so come to have one place.
constexpr std::uint64_t kNearRecords = 1 << 16;

void write_mark(const auto& position, Mark& mark) {
  mark.set_run(position.run);
  mark.set_position(position.position);
}

}  // namespace

Follower::Follower(Member self, const Head::Progress& saved, std::uint64_t seed)
    : self_(self), ledger_(saved.ledger()), pulls_(seed / 2) {
  if (saved.complete_size() != kRangeCount) return;
  for (Range range = 0; range < kRangeCount; ++range) {
    complete_[range] = {saved.complete(range)};
    if (saved.answers_complete_size() == kRangeCount)
      answers_complete_[range] = {saved.answers_complete(range)};
  }
  for (const Cursor& cursor : saved.cursors()) {
    for (const Range range : ranges_in(decode_ranges(cursor.ranges()))) {
      Place& place = sources_[{cursor.source()}].places[range];
      place.keys.at = {cursor.keys().run(), cursor.keys().position()};
      place.answers.at = {cursor.answers().run(), cursor.answers().position()};
    }
  }
}

void Follower::set_layout(const Layout& layout) {
  layout_ = &layout;
  if (layout.ledger() != 0 && std::exchange(ledger_, layout.ledger()) != layout.ledger()) {
    complete_ = answers_complete_ = {};
    sources_.clear();
    ranges_.reset();
  }
  const RangeSet earlier = std::exchange(ranges_, layout.ranges_of(self_));
  for (const Range range : ranges_in(ranges_)) {
    for (const NodeId node : layout.voters(range)) {
      if (node == self_.node) continue;
      Place& place = sources_[node].places[range];
      const bool is_new_term = std::exchange(place.listed_in, open_term(range)) != open_term(range);
      const bool is_leaving = std::ranges::count(layout.open_term(range).members, node, &Member::node) == 0;
      if (earlier[range] && !(is_new_term && is_leaving)) continue;
      // The last voter reads every answer again, since it may have lost some of its own.
      const bool is_last = layout.open_term(range).quorum == 1;
      owe_answers(place, is_last ? TermNumber() : answers_complete_[range], {});
      if (is_last) place.answers.at = {};
      place.answers.until = {};
      place.answers.pull = 0;  // the one under way may stop too soon
    }
    review(range);
  }
  next_poll_ = {};
}

void Follower::copy_answers_again(Range range) {
  answers_complete_[range] = {};
  for (auto& [node, source] : sources_) {
    owe_answers(source.places[range], {}, {});
    source.places[range].answers = {};
  }
}

// An `until` of no run is the log's end, wherever that is by then.
void Follower::owe_answers(Place& place, TermNumber from, Position until) {
  if (!std::exchange(place.owes_answers, true)) {
    place.owed_from = from;
    place.answers.until = until;
  }
  place.owed_from = std::min(place.owed_from, from);
  if (place.answers.until.run == until.run) place.answers.until = std::max(place.answers.until, until);
}

bool Follower::follows(NodeId source, Range range) const {
  return ranges_[range] && layout_->lists(source, range);
}

// Of the long logs that would each make us more complete, the nearest is enough.
bool Follower::has_better_source(NodeId source, Range range) const {
  const auto rank = [&](NodeId node) -> std::optional<std::pair<Duration, NodeId>> {
    const auto found = sources_.find(node);
    if (found == sources_.end() || found->second.silent_since) return std::nullopt;
    const Place& place = found->second.places[range];
    if (!place.is_behind || place.complete <= complete_[range]) return std::nullopt;
    return std::pair(found->second.round_trip, node);
  };
  const auto own = rank(source);
  return own && std::ranges::any_of(layout_->voters(range), [&](NodeId other) {
           const auto theirs = rank(other);
           return theirs && theirs < own;
         });
}

std::vector<std::pair<NodeId, Pull>> Follower::poll(Instant now) {
  std::vector<std::pair<NodeId, Pull>> pulls;
  if (now < next_poll_) return pulls;
  next_poll_ = now + kPollPeriod;
  for (auto& [node, source] : sources_) poll_source(node, source, now, pulls);
  for (const Range range : ranges_in(ranges_ & ~lacking_answers()))
    has_advanced_ |= std::exchange(answers_complete_[range], complete_[range]) != complete_[range];
  return pulls;
}

void Follower::poll_source(NodeId node, Source& source, Instant now,
                           std::vector<std::pair<NodeId, Pull>>& pulls) {
  for (auto next = source.flights.begin(); next != source.flights.end();) {
    const auto& [id, flight] = *next++;
    if (now - flight.heard < kPullTimeout) continue;
    if (!source.silent_since) source.silent_since = now;
    end_flight(source, id);
  }
  source.is_gone = source.silent_since && now - *source.silent_since > answer_retention_;
  const bool round_is_due = now >= source.next_round;
  if (round_is_due) source.next_round = now + kRoundPeriod;

  std::vector<Range> keys;
  std::vector<Range> answers;
  for (Range range = 0; range < kRangeCount; ++range) {
    if (!follows(node, range)) continue;
    Place& place = source.places[range];
    const bool is_urgent = place.is_behind || (!is_current(range) && place.asked_in != open_term(range));
    if (place.keys.pull == 0 && (round_is_due || is_urgent) && !has_better_source(node, range)) {
      place.asked_in = open_term(range);
      keys.push_back(range);
    }
    if (place.owes_answers && place.answers.pull == 0 && is_current(range)) answers.push_back(range);
  }
  for (Pull& pull : make_pulls(source, std::move(keys), false, now))
    pulls.emplace_back(node, std::move(pull));
  for (Pull& pull : make_pulls(source, std::move(answers), true, now))
    pulls.emplace_back(node, std::move(pull));
}

// A source begins at the oldest thing that any range of a pull wants, so those that want little go apart.
std::vector<Pull> Follower::make_pulls(Source& source, std::vector<Range> ranges, bool answers, Instant now) {
  const auto pass = [&](Range range) -> Pass& {
    return answers ? source.places[range].answers : source.places[range].keys;
  };
  const auto floor = [&](Range range) { return answers ? source.places[range].owed_from : complete_[range]; };
  const auto lag = [&](Range range) {
    return floor(range) >= open_term(range) ? std::nullopt : std::optional(floor(range));
  };
  std::ranges::sort(ranges, {}, [&](Range range) { return std::tuple(lag(range), pass(range).at, range); });

  std::vector<Pull> pulls;
  for (auto next = ranges.begin(); next != ranges.end();) {
    const Range first = *next;
    const Position from = pass(first).at;
    Position until;
    Flight flight{.answers = answers, .heard = now};
    for (; next != ranges.end() && lag(*next) == lag(first) && pass(*next).at.run == from.run &&
           pass(*next).at.position - from.position <= kNearRecords;
         ++next) {
      flight.ranges.set(*next);
      pass(*next).pull = pulls_ + 1;
      until = std::max(until, pass(*next).until);
    }
    Pull& pull = pulls.emplace_back();
    pull.set_id(++pulls_);
    pull.set_ranges(encode_ranges(flight.ranges));
    for (const Range range : ranges_in(flight.ranges)) pull.add_floors(floor(range).value);
    write_mark(from, *pull.mutable_from());
    // Stopping short of the end lets the source leave out the claims that have been answered meanwhile.
    if (answers || !lag(first)) write_mark(until, *pull.mutable_until());
    pull.set_answers(answers);
    pull.set_bytes_per_s(static_cast<std::uint64_t>(source.pace.bytes_per_s()));
    source.flights[pulls_] = flight;
  }
  return pulls;
}

void Follower::end_flight(Source& source, std::uint64_t pull) {
  for (Place& place : source.places) {
    if (place.keys.pull == pull) place.keys.pull = 0;
    if (place.answers.pull == pull) place.answers.pull = 0;
  }
  source.flights.erase(pull);
}

void Follower::handle_session(NodeId source) {
  const auto found = sources_.find(source);
  if (found == sources_.end()) return;
  while (!found->second.flights.empty()) end_flight(found->second, found->second.flights.begin()->first);
  found->second.next_round = next_poll_ = {};
}

void Follower::handle_page(NodeId from, const Page& page, const Wants& wants, Instant now) {
  const auto found = sources_.find(from);
  if (found == sources_.end() || !found->second.flights.contains(page.pull())) return;
  Source& source = found->second;
  Flight& flight = source.flights[page.pull()];
  if (page.index() != flight.pages++) return end_flight(source, page.pull());

  if (std::exchange(source.run, page.next().run()) != page.next().run()) source.pace = {};
  if (page.index() == 0) source.round_trip = std::min(source.round_trip, now - flight.heard);
  source.pace.on_page(Instant(Duration(page.sent_ns() & (INT64_MAX >> 1))), now);
  source.silent_since.reset();
  flight.heard = now;
  for (const auto& [range, stamp] : wants)
    owe_answers(source.places[range], std::min(stamp, answers_complete_[range]),
                {page.next().run(), page.next().position()});
  for (Place& place : source.places) {
    Pass& pass = flight.answers ? place.answers : place.keys;
    if (pass.pull != page.pull()) continue;
    pass.at = {page.next().run(), page.next().position()};
    if (!place.owes_answers) place.answers.at = place.keys.at;
  }
  if (!page.has_last()) return;
  source.pace.on_pull_end(!page.last().reached(), now);
  handle_last(from, flight, page);
  end_flight(source, page.pull());
  next_poll_ = {};
}

void Follower::handle_last(NodeId from, const Flight& flight, const Page& page) {
  const Page::Last& last = page.last();
  const std::vector<Range> ranges = ranges_in(flight.ranges);
  if (std::cmp_not_equal(last.terms_size(), ranges.size()) || last.complete_size() != last.terms_size())
    return;
  const Position end{last.end().run(), last.end().position()};
  RangeSet raised;
  for (int i = 0; i < last.terms_size(); ++i) {
    const Range range = ranges[i];
    Place& place = sources_[from].places[range];
    if ((flight.answers ? place.answers : place.keys).pull != page.pull()) continue;
    if (flight.answers) {
      if (place.answers.until.run != end.run) place.answers.until = end;
      place.owes_answers &= !last.reached() || place.answers.at < place.answers.until;
      if (!place.owes_answers && i < last.answers_complete_size())
        place.answers_complete = {last.answers_complete(i)};
      continue;
    }
    place.keys.until = end;
    place.is_behind = !last.reached();
    place.complete = {last.complete(i)};
    if (place.keys.at != end) continue;
    place.heard_in = {last.terms(i)};
    place.witness = {{from, end.run}, place.complete};
    raised[range] = place.complete > complete_[range];
    complete_[range] = std::max(complete_[range], place.complete);
    review(range);
  }
  for (const Cursor& cursor : last.cursors()) inherit(cursor, raised);
  has_advanced_ |= raised.any();
}

// We have all that the source has, and so all that it had read.
void Follower::inherit(const Cursor& cursor, const RangeSet& ranges) {
  const NodeId node{cursor.source()};
  const Position theirs{cursor.keys().run(), cursor.keys().position()};
  for (const Range range : ranges_in(ranges & decode_ranges(cursor.ranges()))) {
    if (node == self_.node || !follows(node, range)) continue;
    Place& place = sources_[node].places[range];
    if (place.keys.at.run == theirs.run && place.keys.at >= theirs) continue;
    place.keys = {.at = theirs};
    place.asked_in = {};
  }
}

void Follower::review(Range range) {
  if (!ranges_[range] || is_current(range)) return;
  Witnesses witnesses{{self_, complete_[range]}};
  for (const NodeId node : layout_->voters(range)) {
    if (node == self_.node) continue;
    const Place& place = sources_[node].places[range];
    if (place.heard_in >= open_term(range)) witnesses.push_back(place.witness);
  }
  if (!layout_->history(range).past_is_known_to(witnesses)) return;
  complete_[range] = open_term(range);
  has_advanced_ = true;
}

RangeSet Follower::lacking_keys() const {
  RangeSet lacking;
  for (Range range = 0; range < kRangeCount; ++range) lacking[range] = ranges_[range] && !is_current(range);
  return lacking;
}

// Whether we, or a source whose answers we have, had them all when the base term began.
bool Follower::has_answers_of_base(Range range) const {
  TermNumber complete = answers_complete_[range];
  for (const auto& [node, source] : sources_)
    complete = std::max(complete, source.places[range].answers_complete);
  return complete >= layout_->history(range).base;
}

// A silent source is done without only if its answers were another's too. It is still owed, should it return.
RangeSet Follower::lacking_answers() const {
  RangeSet lacking = lacking_keys();
  for (const auto& [node, source] : sources_) {
    for (Range range = 0; range < kRangeCount && !source.is_gone; ++range) {
      if (source.places[range].owes_answers && follows(node, range) &&
          !(source.silent_since && has_answers_of_base(range)))
        lacking.set(range);
    }
  }
  return lacking;
}

std::vector<NodeId> Follower::awaited() const {
  std::set<NodeId> awaited;
  for (const Range range : ranges_in(lacking_keys())) {
    for (const auto& [node, source] : sources_) {
      if (follows(node, range) && source.places[range].heard_in < open_term(range) &&
          !has_better_source(node, range))
        awaited.insert(node);
    }
  }
  return {awaited.begin(), awaited.end()};
}

void Follower::add_cursors(const RangeSet& ranges,
                           google::protobuf::RepeatedPtrField<Cursor>& cursors) const {
  for (const auto& [node, source] : sources_) {
    std::map<std::pair<Position, Position>, RangeSet> groups;
    for (const Range range : ranges_in(ranges)) {
      const Place& place = source.places[range];
      if (place.keys.at.run != 0) groups[{place.keys.at, place.answers.at}].set(range);
    }
    for (const auto& [positions, group] : groups) {
      Cursor& cursor = *cursors.Add();
      cursor.set_source(node.value);
      cursor.set_ranges(encode_ranges(group));
      write_mark(positions.first, *cursor.mutable_keys());
      write_mark(positions.second, *cursor.mutable_answers());
    }
  }
}

Head::Progress Follower::save() {
  Head::Progress progress;
  progress.set_ledger(ledger_);
  for (Range range = 0; range < kRangeCount; ++range) {
    progress.add_complete(complete_[range].value);
    progress.add_answers_complete(answers_complete_[range].value);
  }
  add_cursors(~RangeSet(), *progress.mutable_cursors());
  has_advanced_ = false;
  return progress;
}

}  // namespace seawall::ledger
